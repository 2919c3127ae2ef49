package spill

import (
	"errors"
	"testing"
	"testing/synctest"
)

func TestAHungDiskFailsEveryCallUntilItAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := Open(t.TempDir(), 1<<20)
		f, err := d.Create("d")
		if err != nil {
			t.Fatal(err)
		}
		defer f.Close()
		block, _ := f.Append([]byte("row"))
		answer := make(chan error)
		if err := d.guard(func() error { return <-answer }); err != errHung {
			t.Fatalf("a call that never returns gave %v", err)
		}
		_, creating := d.Create("d")
		_, appending := f.Append([]byte("row"))
		_, reading := f.Read(block, nil)
		for _, err := range []error{creating, appending, reading} {
			if !errors.Is(err, ErrFailed) {
				t.Errorf("while the disk hangs: %v", err)
			}
		}
		close(answer)
		synctest.Wait()
		if data, err := f.Read(block, nil); string(data) != "row" {
			t.Errorf("afterwards: %q, %v", data, err)
		}
	})
}
