package gc_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/wal"
)

func TestABlobOfLogDataLivesAsLongAsItsRecord(t *testing.T) {
	run(t, func(f *fixture) {
		u := f.upload()
		commit, err := f.db.Commit(f.ctx, kv.Batch{LogData: kv.NewValue(nil, u.Ref)})
		f.must(err)
		u.Release()
		readAfter := func(age time.Duration) error {
			time.Sleep(age)
			f.set("k", kv.NewValue(nil))
			f.rounds(3)
			return f.db.ReadLog(f.ctx, commit.Seq-1, func(context.Context, int64) error { return nil }, func([]wal.Record) error { return nil })
		}
		if err := readAfter(time.Minute); err != nil || !f.exists(u.Ref) {
			t.Fatalf("within retention, the log gives %v, and the blob exists: %t", err, f.exists(u.Ref))
		}
		for at, want := range map[base.Timestamp]base.Seq{commit.Time - 1: commit.Seq - 1, commit.Time: commit.Seq, f.db.Last().Time: f.db.Last().Seq} {
			if got, err := f.db.SeqAt(f.ctx, at); got != want || err != nil {
				t.Errorf("at %v the log had reached %d, not %d (%v)", at, want, got, err)
			}
		}
		f.check()
		if err := readAfter(2 * retention); !errors.Is(err, db.ErrLogExpired) || f.exists(u.Ref) {
			t.Fatalf("after retention, the log gives %v, and the blob exists: %t", err, f.exists(u.Ref))
		}
	})
}
