package session

import (
	"context"
	"sync/atomic"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/cluster/suspension"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/tenant/quota"
)

// harmlessTextBytes is the length up to which a statement is parsed without being tracked.
const harmlessTextBytes = 1 << 10

// workTracker tells package suspension when the session parses or runs a statement, and when that
// statement is only waiting. A suspended account can do neither, but it can still log in, end its
// transaction and call commands, so a root that is suspended can release itself.
type workTracker struct {
	*suspension.Tracker // nil if the node has no suspension.Monitor
}

// parsing calls parse, which parses text, unless the account is suspended.
func (t *workTracker) parsing(text string, parse func() error) (err error) {
	if len(text) <= harmlessTextBytes {
		return parse()
	}
	if hold := t.Begin(suspension.Parsing, text); hold != nil {
		return suspended(hold)
	}
	defer func() { t.End(err == nil) }()
	return parse()
}

// beginWork must be followed by endWork, unless it fails.
func (t *workTracker) beginWork(st *parse.Statement) error {
	if changesSystemDatabase(st) {
		t.StallBegan()
	}
	if hold := t.Begin(suspension.Running, st.Text); hold != nil {
		t.endWait(st)
		return suspended(hold)
	}
	return nil
}

func (t *workTracker) endWork(st *parse.Statement, err error) {
	t.End(err == nil)
	t.endWait(st)
}

func (t *workTracker) endWait(st *parse.Statement) {
	if changesSystemDatabase(st) {
		t.StallEnded()
	}
}

// asWait returns a stream whose time, which is the client's, does not count as the statement's work.
func (t *workTracker) asWait(stream func(*Result) error) func(*Result) error {
	if stream == nil || t.Tracker == nil {
		return stream
	}
	return func(batch *Result) error {
		t.StallBegan()
		defer t.StallEnded()
		return stream(batch)
	}
}

func suspended(hold *suspension.Hold) error {
	return sqlerr.Suspended.New("Not run: %v. An administrator can release it sooner with varve suspensions --release", hold)
}

// changesSystemDatabase tells the statements that do little but wait for other nodes, longest when one has died.
func changesSystemDatabase(st *parse.Statement) bool {
	switch ast := st.AST.(type) {
	case *parse.DefineDatabase:
		return true
	case *parse.Drop:
		return ast.Object == parse.DatabaseObject
	}
	return st.Kind == parse.Account
}

// BeginRoutineWork implements storage.Session. To the tracker, such work is as harmless as waiting.
func (s *Session) BeginRoutineWork() (end func()) {
	s.tracker.StallBegan()
	return s.tracker.StallEnded
}

// storeWaits is told when the session waits for the store or for another node. That time is not the statement's own work.
type storeWaits struct {
	trips     atomic.Int64
	admission *quota.Seat
	tracker   *workTracker
}

// observe returns a context whose waits are reported to w.
func (w *storeWaits) observe(ctx context.Context) context.Context {
	return base.WithStallObserver(ctx, w)
}

func (w *storeWaits) StallBegan() {
	w.trips.Add(1)
	w.admission.StallBegan()
	w.tracker.StallBegan()
}

func (w *storeWaits) StallEnded() {
	w.admission.StallEnded()
	w.tracker.StallEnded()
}
