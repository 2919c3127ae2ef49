package session

import (
	"slices"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/sql/feed"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/run"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/txnmode"
	"github.com/varvedb/varve/internal/tenant/system"
)

// Dump tools and MySQL replicas do not treat errors as applications do. The owner's side of dumps is in run/dump.go.

// dumpRetryPause keeps a statement that fails at once from spinning.
const dumpRetryPause = 100 * time.Millisecond

// mostDumpShortages ends the repetition of a statement that will never have enough memory.
const mostDumpShortages = 600

// repetition is of a dump's statement that uses no rows. The tool would ignore its error, so it is sent until its fault is over.
type repetition struct {
	first     *run.Request // as it was before it ran; nil for any other statement
	shortages int
}

// prepareForDump comes before each statement of a dump tool.
func (s *Session) prepareForDump(c *command) error {
	st := c.req.Statement
	if moment := s.local.Moment(); st.Is(parse.ChoosesDatabase) && moment != 0 && !system.SameName(st.Object, s.SnapshotDatabase()) {
		s.local.RollBack()
		s.router.leaveLink()
		s.local.ReadAsOf(moment)
	}
	if st.Is(parse.TakesSnapshot) {
		if err := clock.Sleep(c.ctx, s.Engine().UntilClocksAgree()); err != nil {
			return err
		}
	}
	c.repeat = repetition{}
	if s.classify(c.req).RoleIn(s.mode()) == txnmode.Aside {
		c.repeat.first, c.stream = new(*c.req), nil // rows that had been sent could not be taken back
	}
	return nil
}

// repeatsForDump reports whether a repetition goes on, and then puts the request back as it first was.
func (s *Session) repeatsForDump(c *command) bool {
	if sqlerr.OutOfMemory.Is(c.err) {
		c.repeat.shortages++
	}
	passes := run.IsPassingFault(c.err) || sqlerr.OutOfMemory.Is(c.err) && c.repeat.shortages < mostDumpShortages
	if !passes || s.Released() || clock.Sleep(c.ctx, dumpRetryPause) != nil {
		if isFault(c.err) {
			s.Release() // the most that can be done to make the tool notice
		}
		return false
	}
	s.Library().ClearWarnings()
	*c.req, c.trail = *c.repeat.first, trail{}
	return true
}

// isFault tells an error that hides an answer from one that is the answer, as when a tool asks for what only some servers have.
func isFault(err error) bool {
	faults := []sqlerr.Code{sqlerr.OutOfMemory, sqlerr.Interrupted, sqlerr.TimedOut, sqlerr.Corrupted}
	return run.IsPassingFault(err) || slices.ContainsFunc(faults, func(code sqlerr.Code) bool { return code.Is(err) })
}

// applyPin stands in for FLUSH TABLES WITH READ LOCK: see feed.Pin. mydumper gets no pin, as it needs its other connections to see the same.
func (s *Session) applyPin(req *run.Request) error {
	if req.Describe || s.pin == feed.Unpinned && !feed.AsksForPin(req.Statement) {
		return nil
	} else if mode := s.mode(); !mode.Open() && !mode.Failed() {
		s.pin = feed.Unpinned
	}
	if s.pin == feed.Unpinned && (!feed.AsksForPin(req.Statement) || s.FeedDatabase() == "" ||
		!system.SameName(s.FeedDatabase(), s.SnapshotDatabase()) || s.Conn().Program == "mydumper") {
		return nil
	}
	instead, err := s.pin.On(s.Named(req.Statement), s.Autocommit())
	if err == nil && instead != s.Named(req.Statement) {
		req.Statement, req.Args = instead, nil
	}
	return err
}

// ErrorForReplica returns the error that a statement's client is to get. A replica connects again only after
// an error of the network's or a shutdown, so it is told of one for any passing fault of the statements with which it prepares.
func (s *Session) ErrorForReplica(st *parse.Statement, err error) error {
	if open, _ := s.InTransaction(); sqlerr.EndsTransaction(err) && s.FeedDatabase() != "" && !open && s.state.OnlyTidies(st) {
		s.Release()
		return sqlerr.Code{Number: 1053, State: "08S01"}.New("Connect again: %s", sqlerr.Translate(err).Message)
	}
	return sqlerr.Translate(err)
}
