package anysql

import (
	"cmp"
	"context"
	"database/sql"
	"fmt"
	"slices"
	"time"

	"github.com/varvedb/varve/internal/lab/verify/record"
)

// clockSlack is how far a node's wrong clock is promised to shift a restore at most.
const clockSlack = 2 * time.Second

// referee is what is known of a shop's past. Only the goroutine that reviews the shop uses it.
type referee struct {
	conn    *sql.Conn  // to the reference server, whose rows are as of the last commit in history
	history []*attempt // the commits, by serial number less one; they keep no statements
	// diverged says that the reference's rows can no longer be trusted to match, so that one fault is reported once.
	diverged bool
}

// judge takes the journal's entries after the first from, and readers that saw no others.
func (s *shop) judge(ctx context.Context, from int, journal []int64, readers []*attempt) {
	if s.diverged {
		return
	}
	replayed := len(s.history)
	if !s.extendHistory(from, journal) {
		s.diverged = true
		return
	}
	for _, t := range readers {
		s.checkTimeliness(t)
	}
	if err := s.replay(ctx, replayed, readers); err != nil && ctx.Err() == nil {
		s.Record.Alarm(sameAsSerial, "shop %d: %v", s.id, err)
		s.diverged = true
	}
}

// extendHistory checks the journal against what the writers were told, and reports whether it can be replayed.
func (s *shop) extendHistory(from int, journal []int64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, t := range s.history[from:] {
		if i >= len(journal) || journal[i] != t.id {
			s.Record.Alarm(noLostCommit, "shop %d: %s was number %d in the journal, and no longer is", s.id, t, from+i+1)
			return false
		}
	}
	var latestStart time.Duration
	for _, id := range journal[len(s.history)-from:] {
		t := s.writers[id]
		if t == nil {
			s.Record.Alarm(refusedMeansNo, "shop %d: the journal has transaction %d, which did not commit or is there twice", s.id, id)
			return false
		}
		if t.outcome == record.OK && t.end < latestStart {
			s.Record.Alarm(noStaleRead, "shop %d: %s is ordered after one that began at %.3fs", s.id, t, latestStart.Seconds())
		}
		latestStart = max(latestStart, t.start)
		delete(s.writers, id)
		s.history = append(s.history, t)
	}
	for id, t := range s.writers {
		if t.outcome == record.OK {
			s.Record.Alarm(noLostCommit, "shop %d: %s is not in the journal", s.id, t)
			delete(s.writers, id)
		}
	}
	return true
}

// checkTimeliness wants a reader to have every commit that was acknowledged before it began. A
// restore must have those that were acknowledged before its instant, and none that began after.
func (s *shop) checkTimeliness(t *attempt) {
	if t.after > len(s.history) {
		s.Record.Alarm(noLostCommit, "shop %d: %s saw %d commits, and the journal later had %d", s.id, t, t.after, len(s.history))
		return
	}
	rule, since := noStaleRead, t.start
	if t.restoredTo != 0 {
		rule, since = exactRestore, t.restoredTo-clockSlack
		if at := slices.IndexFunc(s.history[:t.after], func(w *attempt) bool { return w.start > t.restoredTo+clockSlack }); at >= 0 {
			s.Record.Alarm(rule, "shop %d: a restore to %.3fs has %s", s.id, t.restoredTo.Seconds(), s.history[at])
		}
	}
	missed := s.history[t.after:]
	if at := slices.IndexFunc(missed, func(w *attempt) bool { return w.outcome == record.OK && w.end < since }); at >= 0 {
		s.Record.Alarm(rule, "shop %d: %s, which is of %.3fs, lacks %s", s.id, t, since.Seconds(), missed[at])
	}
}

// replay runs the commits after the first replayed on the reference, and each reader after the
// last commit that it saw. It is all one transaction there, so as not to wait for each commit.
func (s *shop) replay(ctx context.Context, replayed int, readers []*attempt) error {
	slices.SortFunc(readers, func(a, b *attempt) int { return cmp.Compare(a.after, b.after) })
	if _, err := s.conn.ExecContext(ctx, "BEGIN"); err != nil {
		return err
	}
	for n := replayed; n <= len(s.history); n++ {
		for ; len(readers) > 0 && readers[0].after <= n; readers = readers[1:] {
			if err := s.replayReader(ctx, readers[0], n); err != nil {
				return err
			}
		}
		if n == len(s.history) {
			break
		}
		t := s.history[n]
		if err := s.compare(ctx, t, n); err != nil {
			return err
		}
		s.commits.Add(1)
		if t.outcome == record.Unknown {
			s.inDoubt.Add(1)
		}
		t.statements, t.replies = nil, nil
	}
	_, err := s.conn.ExecContext(ctx, "COMMIT")
	return err
}

func (s *shop) replayReader(ctx context.Context, t *attempt, n int) error {
	if t.after < n {
		return nil // a restore that a wrong clock has shifted to before the last review
	}
	if t.outcome != record.RolledBack {
		return s.compare(ctx, t, n)
	}
	_, err := s.conn.ExecContext(ctx, "SAVEPOINT abandoned")
	if err == nil {
		err = s.compare(ctx, t, n)
	}
	if err == nil {
		_, err = s.conn.ExecContext(ctx, "ROLLBACK TO abandoned")
	}
	return err
}

// compare runs an attempt on the reference, which has had n commits.
func (s *shop) compare(ctx context.Context, t *attempt, n int) error {
	for i, statement := range t.statements {
		want, err := statement.run(ctx, s.conn)
		if err != nil {
			return fmt.Errorf("the reference failed: %w", err)
		}
		if got := t.replies[i]; got != want {
			return fmt.Errorf("after %d commits, statement %d of %s, %v, gave\n  %s\nand alone it gives\n  %s\nAll its statements: %v",
				n, i+1, t, statement, around(got, want), around(want, got), t.statements)
		}
		s.replies.Add(1)
	}
	return nil
}

// around returns the part of a long reply in which it first differs from another.
func around(reply, other string) string {
	same := 0
	for same < min(len(reply), len(other)) && reply[same] == other[same] {
		same++
	}
	return reply[max(0, same-100):min(len(reply), same+150)]
}
