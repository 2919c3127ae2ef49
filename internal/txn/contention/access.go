package contention

// Access says how a read is to be scheduled. Every kind is serializable, apart
// from the keys that SkipLocked leaves out.
type Access struct {
	Mode Mode
	Wait Wait
	// Explicit is for a lock that the client asked for. It is never taken away, unless Options.Pipelined,
	// but the transaction may give it up and restart rather than hold it through an upload: see giveway.go.
	Explicit bool
	// Unused is the parts of the value on which nothing that the client is told depends. It does not affect scheduling.
	Unused uint64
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
