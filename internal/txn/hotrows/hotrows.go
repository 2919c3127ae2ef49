// Package hotrows says how much a transaction gives up so that a contended row can pass on sooner. See docs/hot-rows.md.
package hotrows

import (
	"fmt"
	"strings"
)

// Level is what an operator chooses for a database or a node. The zero Level leaves the choice to the node, and there means Durable.
type Level string

const (
	// Durable shows no commit before it is in the store. So a row that each transaction
	// reads and then changes takes one commit for each write to the store.
	Durable Level = "durable"

	// Locked may show a commit that is not yet durable, in a row that the transaction has locked for writing.
	//
	// Gain: such a row passes on as fast as its lock does. The mix of docs/performance.md then commits all of
	// its transactions from the node's machine, where Durable must refuse a ninth.
	// Off because a client may see a commit that a crash undoes. Its own COMMIT then fails, but it has seen the value.
	// Turn it on if the application acts on nothing that it has read under a lock until COMMIT or ROLLBACK has succeeded.
	// Journal: journal/hot-row-bound.md.
	Locked Level = "locked"

	// Pipelined also hands a row on as soon as it has been written, before its holder commits.
	//
	// Gain: the clients' distance no longer limits the row. From 1 ms away that mix had a p99 of 13-15 s without it, and 167-171 ms with it.
	// Off because a client may see a write that never commits, and FOR UPDATE is no longer a mutex for work outside the database.
	// Turn it on if Locked is not enough, and the application retries error 1213 and does nothing outside the database until
	// COMMIT has succeeded.
	// Journal: journal/pipelined-hot-rows.md, and journal/predicted-writes.md for counters.
	Pipelined Level = "pipelined"
)

// ParseLevel reads the name of a level, or "default" for the zero Level.
func ParseLevel(name string) (Level, error) {
	switch level := Level(strings.ToLower(name)); level {
	case Durable, Locked, Pipelined:
		return level, nil
	case "default":
		return "", nil
	}
	return "", fmt.Errorf("%q is not durable, locked, pipelined or default", name)
}

// Reads says which of a transaction's reads are provisional: their replies need not wait for the commits that they show.
type Reads uint8

const (
	NoReads Reads = iota
	// LockedReads are those of rows that the transaction has locked for writing.
	LockedReads
	// AllReads is only for a session that has asked. No Level gives it.
	AllReads
)

// Policy is what all the settings come to, for one transaction. The zero Policy gives up nothing.
type Policy struct {
	Provisional Reads
	Pipelined   bool
}

// Policy returns what the level means for a session that has chosen nothing.
func (l Level) Policy() Policy {
	if l == Locked || l == Pipelined {
		return Policy{LockedReads, l == Pipelined}
	}
	return Policy{}
}
