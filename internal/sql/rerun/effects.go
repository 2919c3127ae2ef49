package rerun

// Effects is what a run of a statement has done, apart from its reads and writes. A run only ever adds to them.
type Effects uint32

// These decide whether the statement may run again.
const (
	// Streamed has sent the client some of its rows.
	Streamed Effects = 1 << iota
	// Irreversible has done what no rollback can reach: it has read the client's file, released an older named lock, committed, or the like.
	Irreversible
	// UsedLocks has taken a named lock, or asked about one. It can run again only on this node, which has its locks.
	UsedLocks
	// Committed has committed something in its middle, as a procedure may.
	Committed
	// CommittedFirst had ended the open transaction, with success, before it looked for its database, as BEGIN and DDL do.
	CommittedFirst

	// These decide whether it can be part of a later replay.

	// Touched has used a database.
	Touched
	// Changed may have left in the session what outlasts its failure: a variable, or the work of a procedure's earlier statements.
	Changed
	// Unrepeatable may start over, but a later replay might not do the same.
	Unrepeatable
	// Crossed has begun or ended a transaction in its middle.
	Crossed
	// Drew has taken a number from a counter.
	Drew

	// These decide what its reply must wait for, and what it says.

	// TookEffect has finished a change that no transaction holds, so it is too late to interrupt it.
	TookEffect
	// Raised has met an error or a warning in a routine, where a handler may have acted on it.
	Raised
	// AskedDurable has had provisional reads off in a routine, which holds for the whole reply.
	AskedDurable
	// ReadCatalog has named information_schema.
	ReadCatalog
	// Outdated has failed since a database that it lists has moved or lost its name.
	Outdated
)

// Has reports whether there is any of some effects.
func (e Effects) Has(some Effects) bool { return e&some != 0 }

// Add adds effects.
func (e *Effects) Add(more Effects) { *e |= more }

// AddIf adds effects if a condition holds.
func (e *Effects) AddIf(condition bool, more Effects) {
	if condition {
		e.Add(more)
	}
}
