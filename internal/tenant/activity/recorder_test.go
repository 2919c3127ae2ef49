package activity

import (
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base"
)

var discard = slog.New(slog.DiscardHandler)

func callsByShape(r *Recorder, id base.DatabaseID, now time.Time) (calls map[string]int64, total int64) {
	calls = map[string]int64{}
	for _, s := range r.Report(Request{Topics: Statements, Databases: map[base.DatabaseID]bool{id: true}}, now).Statements {
		calls[s.Shape] = s.Calls
		total += s.Calls
	}
	return calls, total
}

func TestAFloodOfShapesPushesOutOnlyItsOwnAndLosesNoCall(t *testing.T) {
	const maxShapes, flooders, each = 300, 4, 2000
	r, now := NewRecorder(maxShapes, discard), time.Now()
	quiet, noisy := base.NewDatabaseID(), base.NewDatabaseID()
	for i := range 50 {
		r.Record(&Call{DB: quiet, Shape: fmt.Sprint(i), Ended: now})
	}
	r.Record(&Call{DB: noisy, Shape: "heavy", Ended: now, Work: Work{Time: time.Minute}})
	var flood sync.WaitGroup
	for range flooders {
		flood.Go(func() {
			for i := range each {
				r.Record(&Call{DB: noisy, Shape: fmt.Sprint(i), Ended: now, Work: Work{Time: time.Millisecond}})
			}
		})
	}
	flood.Wait()
	if calls, _ := callsByShape(r, quiet, now); len(calls) != 50 || calls[OtherShapes] != 0 {
		t.Errorf("the quiet database has %v", calls)
	}
	calls, total := callsByShape(r, noisy, now)
	if len(calls) > maxShapes-50+1 || total != flooders*each+1 || calls["heavy"] != 1 {
		t.Errorf("the noisy one has %d shapes and %d calls, %d of them heavy", len(calls), total, calls["heavy"])
	}
	r.Forget(func(id base.DatabaseID) bool { return id == quiet })
	if calls, _ := callsByShape(r, noisy, now); len(calls) != 0 || r.shapes != 50 {
		t.Errorf("%d shapes are left", r.shapes)
	}
}

func TestMoreDatabasesThanShapes(t *testing.T) {
	r := NewRecorder(4, discard)
	for range 100 {
		r.Record(&Call{DB: base.NewDatabaseID(), Shape: "commit", Ended: time.Now()})
	}
	if r.shapes != 4 {
		t.Errorf("it keeps %d shapes", r.shapes)
	}
}

func TestRecentStatementsOfTwoNodesAddUp(t *testing.T) {
	id, now := base.NewDatabaseID(), time.Now()
	nodes := []*Recorder{NewRecorder(10, discard), NewRecorder(10, discard)}
	for i := range 6000 { // a minute at 100 a second on each, of which the first half was slow
		now = now.Add(10 * time.Millisecond)
		took := 2 * time.Millisecond
		if i < 3000 {
			took = time.Second
		}
		for _, r := range nodes {
			r.Record(&Call{DB: id, Shape: "q", Ended: now, Work: Work{Time: took}})
		}
	}
	var merged Report
	for _, r := range nodes {
		merged.Add("node", r.Report(Request{Topics: Statements | RecentStatements}, now))
	}
	all, recent := merged.Statements[0], merged.RecentStatements[0]
	if len(merged.Statements) != 1 || all.Calls != 12000 || all.Quantile(0.99) < 900*time.Millisecond {
		t.Errorf("since the start: %+v", merged.Statements)
	}
	if recent.CallsPerSecond < 199 || recent.CallsPerSecond > 201 || recent.Load < 0.39 || recent.Load > 0.41 || recent.Quantile(0.99) > 2*time.Millisecond {
		t.Errorf("lately: %+v", recent)
	}
}

func TestOneTenantCannotFillTheSlowLog(t *testing.T) {
	var log strings.Builder
	r, now := NewRecorder(10, slog.New(slog.NewTextHandler(&log, nil))), time.Now()
	quiet, noisy := base.NewDatabaseID(), base.NewDatabaseID()
	for range 1000 {
		r.Record(&Call{DB: noisy, Shape: "noisy", Ended: now, Slow: true})
	}
	r.Record(&Call{DB: quiet, Shape: "quiet", Ended: now, Slow: true})
	r.Record(&Call{DB: noisy, Shape: "noisy", Ended: now.Add(time.Second), Slow: true})
	if lines := strings.Count(log.String(), "\n"); lines != 12 || !strings.Contains(log.String(), "=quiet") || !strings.Contains(log.String(), "others_not_logged=990") {
		t.Errorf("%d lines:\n%s", lines, &log)
	}
	if kept := r.Report(Request{Topics: SlowStatements}, now).SlowStatements; len(kept) != MaxSlowPerDatabase+1 {
		t.Errorf("it keeps %d", len(kept))
	}
}

func BenchmarkRecord(b *testing.B) {
	r, id := NewRecorder(100, discard), base.NewDatabaseID()
	b.ReportAllocs()
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			r.Record(&Call{DB: id, Shape: "update photos set sold = sold + ? where id = ?", Ended: time.Now(), Work: Work{Time: time.Millisecond}})
		}
	})
}
