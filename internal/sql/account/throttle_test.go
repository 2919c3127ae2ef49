package account

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

var errWrong = errors.New("wrong password")

// attempt returns how long a login took, on the test's virtual clock.
func attempt(t *testing.T, throttle *Throttle, user, host string, verdict error) time.Duration {
	t.Helper()
	began := time.Now()
	if err := throttle.Attempt(t.Context(), user, host, func() error { return verdict }); err != verdict {
		t.Fatalf("got %v, want %v", err, verdict)
	}
	return time.Since(began)
}

func TestGuessesAreSlowedAndNobodyIsLockedOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		throttle := NewThrottle(slog.New(slog.DiscardHandler))
		var millis []int64
		for range 9 {
			millis = append(millis, attempt(t, throttle, "root", "10.0.0.1", errWrong).Milliseconds())
		}
		if want := []int64{0, 0, 0, 125, 250, 500, 1000, 1000, 1000}; !slices.Equal(millis, want) {
			t.Errorf("guesses took %v ms, want %v", millis, want)
		}
		if took := attempt(t, throttle, "root", "10.0.0.1", nil); took != maxDelay {
			t.Errorf("the right guess took %v, so it can be told from a wrong one without waiting", took)
		}
		// The median, since any one of them may share a bucket with the guesser.
		others := []time.Duration{
			attempt(t, throttle, "root", "10.0.0.2", nil), attempt(t, throttle, "app", "10.0.0.1", nil), attempt(t, throttle, "web", "10.0.0.1", nil),
		}
		slices.Sort(others)
		if others[1] != 0 {
			t.Errorf("other clients waited %v", others)
		}
		if took := attempt(t, throttle, "admin", "10.0.0.1", errWrong); took != maxDelay {
			t.Errorf("a guess at another name took %v", took)
		}
		time.Sleep(maxFailures * forgetEvery)
		if took := attempt(t, throttle, "root", "10.0.0.1", nil); took != 0 {
			t.Errorf("a minute later, root waited %v", took)
		}
	})
}

func TestAFloodOfFailuresIsCountedButDoesNotFloodTheLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log bytes.Buffer
		throttle := NewThrottle(slog.New(slog.NewTextHandler(&log, nil)))
		for i := range 100 {
			attempt(t, throttle, strings.Repeat("x", 60_000), fmt.Sprint("10.0.0.", i), errWrong)
		}
		time.Sleep(time.Second)
		attempt(t, throttle, "root", "10.0.1.1", errWrong)
		text := log.String()
		if throttle.Failures() != 101 || len(text) > 4000 || !strings.Contains(text, "user=root from=10.0.1.1 failures_since_last_line=91") {
			t.Errorf("counted %d, and logged:\n%.4000s", throttle.Failures(), text)
		}
	})
}
