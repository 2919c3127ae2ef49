package contention

import "github.com/varvedb/varve/internal/txn/lock"

// Access says how a read is to be scheduled. Every kind is serializable, apart
// from the keys that SkipLocked leaves out.
type Access struct {
	Mode Mode
	Wait Wait
	// Explicit is for a lock that the client asked for. It is never taken away, unless Options.Pipelined or Options.GivesWay.
	Explicit bool
	// Preempts has it take away the locks in its way that are not Explicit, instead of waiting for them.
	Preempts bool
	// Gap says that a SkipLocked access has found no key in its span. So whoever waits for a key there means to
	// insert it, and the access may go first: see lock/postpone.go.
	Gap bool
	// OnlyGaps has a SkipLocked scan show every key, and neither lock nor validate any: it protects only the gaps
	// between them. That is for a caller which reads the keys that it needs again, in an order of its own.
	OnlyGaps bool
	// Unused is the parts of the value on which nothing that the client is told depends. It does not affect scheduling.
	Unused uint64
	// Ignored is the parts of the value that the caller does not look at, or copy, at all. A Get may return them out of date,
	// and a change to them need not be a conflict. It does not affect scheduling either.
	Ignored uint64

	temporary bool // see lock.Request.Temporary
}

// Statement is what is known of the statement that a transaction is running. The zero Statement suits work that has no client.
type Statement struct {
	// OnlyReads says that it writes nothing, so that its plain reads must not hold off writers for long.
	OnlyReads bool
	// Final says that the transaction can no longer be run again, so that a conflict would be its end.
	Final bool
	// Holding is set if a handover of the database would have to wait for the statement, and raised while one does.
	Holding *lock.Urgency
}

// Mode is the lock that a read takes.
type Mode uint8

const (
	// Plain holds off nobody and never conflicts, at least until a Restart.
	Plain Mode = iota
	// Share holds off writers.
	Share
	// Update holds off writers and other locking reads.
	Update
)

// Wait says what a locking read does about another's lock.
type Wait uint8

const (
	// Block waits for it.
	Block Wait = iota
	// NoWait fails with lock.ErrLocked.
	NoWait
	// SkipLocked treats the key as absent.
	SkipLocked
)
