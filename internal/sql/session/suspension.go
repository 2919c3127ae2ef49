package session

import (
	"github.com/varvedb/varve/internal/cluster/suspension"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// A session tells its suspension.Tracker when it parses or runs a statement, and when that
// statement is only waiting. An account that is held off can do neither, but it can still log
// in, end its transaction and call commands, so a root that is suspended can release itself.

// harmlessTextBytes is the length up to which a statement is parsed without being tracked.
const harmlessTextBytes = 1 << 10

func (s *Session) startTracking() {
	account := s.process.Client.User + "@" + s.process.Client.Address
	s.tracker = s.engine.cluster.Suspension.NewTracker(account, func(hold *suspension.Hold) { s.process.Interrupt(suspended(hold)) })
}

func suspended(hold *suspension.Hold) error {
	return sqlerr.Suspended.New("Not run: %v. An administrator can release it sooner with varve suspensions --release", hold)
}

// parsing calls parse, which parses text, unless the account is held off.
func (s *Session) parsing(text string, parse func() error) (err error) {
	if len(text) <= harmlessTextBytes {
		return parse()
	}
	if hold := s.tracker.Begin(suspension.Parsing, text); hold != nil {
		return suspended(hold)
	}
	defer func() { s.tracker.End(err == nil) }()
	return parse()
}

// beginWork must be followed by endWork, unless it fails.
func (s *Session) beginWork(st *parse.Statement) error {
	if changesSystemDatabase(st) {
		s.tracker.StallBegan()
	}
	if hold := s.tracker.Begin(suspension.Running, st.Text); hold != nil {
		s.endWait(st)
		return suspended(hold)
	}
	return nil
}

func (s *Session) endWork(st *parse.Statement, err error) {
	s.tracker.End(err == nil)
	s.endWait(st)
}

func (s *Session) endWait(st *parse.Statement) {
	if changesSystemDatabase(st) {
		s.tracker.StallEnded()
	}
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

// asWait returns a stream whose time, which is the client's, does not count as the statement's work.
func (s *Session) asWait(stream func(*Result) error) func(*Result) error {
	if stream == nil || s.tracker == nil {
		return stream
	}
	return func(batch *Result) error {
		s.tracker.StallBegan()
		defer s.tracker.StallEnded()
		return stream(batch)
	}
}

// storeWaits is a session as a base.StallObserver.
type storeWaits Session

func (w *storeWaits) StallBegan() {
	w.reads.trips.Add(1)
	w.admission.StallBegan()
	w.tracker.StallBegan()
}

func (w *storeWaits) StallEnded() {
	w.admission.StallEnded()
	w.tracker.StallEnded()
}
