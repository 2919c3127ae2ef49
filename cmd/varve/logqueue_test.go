package main

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestALogThatIsNotReadHoldsNothingUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lines, lineBytes = 2000, 1000
		r, w := io.Pipe()
		q, dropped := newLogQueue(w), 0
		q.onLoss = func(lines int) {
			dropped = lines
			fmt.Fprintln(q, "caught up")
			w.Close()
		}
		began := time.Now()
		for range lines {
			fmt.Fprintln(q, strings.Repeat("x", lineBytes-1))
		}
		if waited := time.Since(began); waited != logStallLimit {
			t.Errorf("the writers waited for %v", waited)
		}
		read, _ := io.ReadAll(r)
		kept, found := strings.CutSuffix(string(read), "caught up\n")
		if !found || len(kept) > logQueueBytes+lineBytes || len(kept) != (lines-dropped)*lineBytes {
			t.Errorf("%d bytes were kept, and %d lines dropped", len(kept), dropped)
		}
	})
}

func TestALogThatHasFallenBehindGetsItsLastLinesBeforeAnExit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, w := io.Pipe()
		q, read := newLogQueue(w), make(chan []byte)
		fmt.Fprintln(q, "stopping")
		fmt.Fprintln(q, "stopped")
		q.flush() // which must return though nobody reads
		time.AfterFunc(logFlushLimit/2, func() {
			lines, _ := io.ReadAll(r)
			read <- lines
		})
		q.flush()
		w.Close()
		if got := string(<-read); got != "stopping\nstopped\n" {
			t.Errorf("the log has %q", got)
		}
	})
}
