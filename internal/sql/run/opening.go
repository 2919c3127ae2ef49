package run

import (
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/rerun"
)

// A procedure may begin a transaction and leave it open for its client. If the CALL used no rows before that, it is
// logged as the transaction's first statement. A replay runs all of it, and must come to that BEGIN in the same way.

// opening is how far a run of a request has got towards being such a CALL.
type opening uint8

const (
	// mayOpen has used no rows, and has neither begun nor ended a transaction.
	mayOpen opening = iota
	// opened has gone on to begin one, which has not ended.
	opened
	cannotOpen
)

// reopens reports whether a replay has come to the statement that began its transaction, which then has nothing to do.
func (e *execution) reopens(begin *parse.Begin) bool {
	first := e.request.opener
	if !e.replaying || e.enclosed || first == nil || e.opening != mayOpen || begin.Snapshot || begin.ReadOnly != first.ReadOnly || begin.ReadWrite != first.ReadWrite {
		return false
	}
	e.opening = opened
	return true
}

// mayBeLogged reports whether the running CALL may yet be part of a replay.
func (tx *txnManager) mayBeLogged() bool {
	if tx.run.Has(rerun.Crossed) {
		return tx.run.opening != cannotOpen
	}
	return tx.mode().Open() && !tx.log.lost
}

// startFrom has a replay begin with the variables as they were before the CALL, and not only before its BEGIN.
func (log *replayLog) startFrom(first firstValues) {
	log.variables, log.variableBytes = nil, 0
	for x, value := range first {
		log.keep(x, value)
	}
}
