package session

import "github.com/varvedb/varve/internal/sql/run"

// CutLink breaks the session's link to the node that runs its statements.
func (s *Session) CutLink() { s.router.remote.link.Close() }

// InterruptFor ends the running statement as the node does when it needs something back.
func (s *Session) InterruptFor(cause error) { s.Process().Interrupt(cause) }

// LinkCutter returns a CutLink that may be called while a statement runs.
func (s *Session) LinkCutter() func() { return s.router.remote.link.Close }

// Local returns the session's Runner on its own node.
func (s *Session) Local() *run.Local { return s.local }
