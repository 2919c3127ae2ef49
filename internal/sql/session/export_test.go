package session

import "github.com/varvedb/varve/internal/txn/hotrows"

// CutLink breaks the session's link to the node that runs its statements.
func (s *Session) CutLink() { s.router.remote.link.Close() }

// SetHotRows changes Config.HotRows, while no statement is running.
func (e *Engine) SetHotRows(level hotrows.Level) { e.hotRows = level }

// InterruptFor ends the running statement as the node does when it needs something back.
func (s *Session) InterruptFor(cause error) { s.process.Interrupt(cause) }

// LinkCutter returns a CutLink that may be called while a statement runs.
func (s *Session) LinkCutter() func() { return s.router.remote.link.Close }
