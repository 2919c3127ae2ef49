package session

import (
	"github.com/varvedb/varve/internal/txn"
)

// shedClient returns what tells load shedding about this connection, as its settings are now.
func (s *Session) shedClient() *txn.Client {
	if s.client.Connections == nil {
		s.client.Connections = s.admission.Neighbours
	}
	// A procedure's own transaction holds the row for no round trip, and its CALL may have committed others already.
	s.client.Patient = s.engine.queueHotRows || !s.vars.ShedHotRows || s.run.procedures.crossedBoundary
	return &s.client
}
