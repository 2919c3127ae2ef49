package check_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/wal"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/tool/check"
)

var garbage, waiver = bytes.Repeat([]byte("x"), 100), []byte("given up\n")

// deadLog is a database whose owner has died with four commits in no archive.
type deadLog struct {
	*testing.T
	bucket   *simstore.Memory
	id       base.DatabaseID
	prefix   string        // of the log's slots
	segments []string      // one for each commit
	last     string        // the last of those, or its closing segment
	pause    time.Duration // after each commit
}

func withDeadLogs(t *testing.T, test func(deadLog)) {
	for _, kind := range []string{"own", "shared", "changing"} {
		t.Run(kind, func(t *testing.T) {
			for _, pause := range []time.Duration{wal.CloseAfter / 2, 2 * wal.CloseAfter} { // without closing segments, and with them
				synctest.Test(t, func(t *testing.T) { test(newDeadLog(t, kind, pause)) })
			}
		})
	}
}

func newDeadLog(t *testing.T, kind string, pause time.Duration) deadLog {
	l := deadLog{T: t, bucket: simstore.NewMemory(), id: base.NewDatabaseID(), pause: pause}
	live := simstore.NewMemory()
	env := dbtest.NewSharingEnv(t, live)
	d := dbtest.OpenIn(t, env, l.id, db.Options{})
	time.Sleep(time.Second) // for the merge that follows an opening
	if kind != "own" {
		d.ChooseLog(db.LogShared)
		time.Sleep(time.Minute)
	}
	if kind == "changing" {
		l.commit(d)
		d.ChooseLog(db.LogOwn)
		time.Sleep(wal.CloseAfter / 2) // any longer, and it would archive the log that it has left
	}
	for range 4 {
		l.commit(d)
	}
	// A copy of the bucket is what an instant death leaves. A node that is stopped part by part may still change logs.
	synctest.Wait()
	copyObjects(t, l.bucket, live)

	epochs := d.Manifest().Epochs
	last := epochs[len(epochs)-1]
	if (len(epochs) > 1) != (kind == "changing") || last.Stay.Shared() != (kind == "shared") {
		t.Fatalf("its logs are %+v", epochs)
	}
	if unarchived := d.Last().Seq - d.Manifest().Archived.Seq; unarchived < 4 {
		t.Fatalf("only %d commits are in no archive", unarchived)
	}
	l.prefix = layout.EpochPrefix(l.id, last.Number)
	if last.Stay.Shared() {
		l.prefix = layout.EpochPrefix(last.Stay.Log, layout.SharedEpoch)
	}
	entries, err := l.bucket.List(t.Context(), l.prefix, "", objstore.MaxBatch)
	must(t, err)
	for _, entry := range entries {
		data, err := l.bucket.Get(t.Context(), entry.Name, objstore.Range{})
		must(t, err)
		if s, err := wal.DecodeSegment(data); err == nil && len(s.Groups) > 0 {
			l.segments = append(l.segments, entry.Name)
		}
	}
	l.segments, l.last = l.segments[len(l.segments)-4:], entries[len(entries)-1].Name
	return l
}

func copyObjects(t *testing.T, to, from *simstore.Memory) {
	entries, err := from.List(t.Context(), "", "", objstore.MaxBatch)
	must(t, err)
	for _, entry := range entries {
		data, err := from.Get(t.Context(), entry.Name, objstore.Range{})
		must(t, err)
		must(t, to.Put(t.Context(), entry.Name, data))
	}
}

func (l deadLog) commit(d *db.DB) {
	_, err := d.Commit(l.Context(), kv.Batch{Writes: []kv.Write{{Key: fmt.Append(nil, d.Last().Seq), Value: kv.NewValue([]byte("v"))}}})
	must(l.T, err)
	time.Sleep(l.pause)
}

func (l deadLog) put(segment int, data []byte) {
	must(l.T, l.bucket.Put(l.Context(), l.segments[segment], data))
}

func (l deadLog) check() check.Report {
	report, err := check.Run(l.Context(), dbtest.NewEnv(l, readOnly{l.bucket, func(string) {}}), l.id, false)
	must(l.T, err)
	return report
}

func (l deadLog) wantNamed(segment int) {
	if problems := l.check().Problems; len(problems) != 1 || !strings.Contains(problems[0], l.segments[segment]) {
		l.Errorf("with %s corrupt, the problems are %q", l.segments[segment], problems)
	}
}

func TestEachCorruptSegmentOfADeadLogIsNamed(t *testing.T) {
	for segment := range 4 {
		withDeadLogs(t, func(l deadLog) {
			l.put(segment, garbage)
			l.wantNamed(segment)
		})
	}
}

func TestACorruptSegmentBeforeOneThatWasGivenUpIsNamed(t *testing.T) {
	withDeadLogs(t, func(l deadLog) {
		l.put(1, garbage)
		l.put(3, waiver)
		l.wantNamed(1)
	})
}

func TestALogIsCheckedUpToASegmentThatWasGivenUp(t *testing.T) {
	for _, sealed := range []bool{false, true} {
		withDeadLogs(t, func(l deadLog) {
			whole := l.check().Last.Seq
			if sealed { // by a takeover that then fails
				kept, err := l.bucket.Get(l.Context(), l.segments[0], objstore.Range{})
				must(l.T, err)
				l.put(0, garbage)
				if _, err := db.Open(l.Context(), dbtest.NewEnv(l, l.bucket), l.id, db.Options{}); !base.IsCorruption(err) {
					l.Fatalf("opening gave %v", err)
				}
				l.put(0, kept)
			}
			l.put(3, waiver)
			if report := l.check(); len(report.Problems) > 0 || report.Last.Seq != whole-1 {
				l.Errorf("of %d commits it read %d, with the problems %q", whole, report.Last.Seq, report.Problems)
			}
		})
	}
}

// A reader first finds the last segment of a log that has not been ended, and then reads it again.
func TestASegmentThatIsGivenUpDuringACheckIsSteppedOver(t *testing.T) {
	withDeadLogs(t, func(l deadLog) {
		whole := l.check().Last.Seq
		var reads atomic.Int64
		bucket := readOnly{l.bucket, func(name string) {
			if name == l.last && reads.Add(1) == 2 {
				l.put(3, waiver)
			}
		}}
		report, err := check.Run(l.Context(), dbtest.NewEnv(l, bucket), l.id, false)
		must(l.T, err)
		if len(report.Problems) > 0 || report.Last.Seq != whole-1 {
			l.Errorf("of %d commits it read %d, with the problems %q", whole, report.Last.Seq, report.Problems)
		}
	})
}

func TestASegmentThatWasGivenUpInTheMiddleOfALogIsNamed(t *testing.T) {
	for segment := range 3 {
		withDeadLogs(t, func(l deadLog) {
			l.put(segment, waiver)
			l.wantNamed(segment)
		})
	}
}

// unlistable rejects the listings of one prefix.
type unlistable struct {
	objstore.Bucket
	prefix string
}

func (u unlistable) List(ctx context.Context, prefix, after string, limit int) ([]objstore.Entry, error) {
	if prefix == u.prefix {
		return nil, objstore.ErrRejected
	}
	return u.Bucket.List(ctx, prefix, after, limit)
}

func TestACheckThatCannotListALogFails(t *testing.T) {
	withDeadLogs(t, func(l deadLog) {
		_, err := check.Run(l.Context(), dbtest.NewEnv(l, unlistable{l.bucket, l.prefix}), l.id, false)
		if !errors.Is(err, objstore.ErrRejected) {
			l.Errorf("the check gave %v", err)
		}
	})
}
