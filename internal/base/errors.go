package base

import (
	"errors"
	"fmt"
)

// Errors are classed by what the caller should do next. Test for them with
// errors.Is. A failed commit is always exactly one of ErrNotCommitted and
// ErrUnknownOutcome, and may also be ErrFenced, which says why.
var (
	// ErrNotCommitted means that the transaction is not in the log and never
	// will be. It is safe to run again.
	ErrNotCommitted = errors.New("not committed")

	// ErrUnknownOutcome means that the commit may or may not have reached the
	// store. Read the database to find out before running it again.
	ErrUnknownOutcome = errors.New("commit outcome unknown")

	// ErrFenced means that another writer has claimed the database. This
	// instance will never serve again.
	ErrFenced = errors.New("replaced by another writer")

	// ErrNoLease means that the store did not confirm in time that what was
	// read is durable and current. The results must not be used.
	ErrNoLease = errors.New("lease not confirmed")

	// ErrClosed means that the database was closed or handed over.
	ErrClosed = errors.New("database is closed")

	// ErrTooLarge means that a key, value or transaction is over its limit.
	ErrTooLarge = errors.New("too large")

	// ErrNewerFormat means that stored bytes pass their checksum, but were written by
	// a newer build. They are not corrupt: the next step is to run that build.
	ErrNewerFormat = errors.New("written by a newer version of Varve")

	// ErrSnapshotExpired means that a reader was cut off because the state it
	// was reading held too much memory for too long. It may start again.
	ErrSnapshotExpired = errors.New("snapshot expired")
)

// CorruptionError reports an object that is missing, or whose bytes are not the
// ones that were written. Retrying has been tried; for the next step, see docs/corruption.md.
type CorruptionError struct {
	Object string
	Offset int64
	Err    error
	// Keys, if it is not nil, are the keys that could not be read because of it.
	Keys *KeyRange
	// Advice, if there is any, names the table or index that they belong to, and the cure.
	Advice string
}

// KeyRange is a kv.Span, which this package cannot import.
type KeyRange struct{ Start, End []byte }

func (e *CorruptionError) Error() string {
	text := fmt.Sprintf("object %s is corrupt at offset %d: %v", e.Object, e.Offset, e.Err)
	if e.Advice != "" {
		return fmt.Sprintf("%s (%s)", e.Advice, text)
	}
	return text
}

// IsCorruption reports whether err is or wraps a *CorruptionError.
func IsCorruption(err error) bool {
	_, ok := errors.AsType[*CorruptionError](err)
	return ok
}

func (e *CorruptionError) Unwrap() error { return e.Err }

// Unreadable returns the error for an object that could not be decoded: a *CorruptionError, unless err is an ErrNewerFormat.
func Unreadable(object string, offset int64, err error) error {
	if errors.Is(err, ErrNewerFormat) {
		return fmt.Errorf("object %s: %w", object, err)
	}
	return &CorruptionError{Object: object, Offset: offset, Err: err}
}

// Elsewhere reports that another node serves a database. Nothing has been done
// here, so the same request can be sent there.
type Elsewhere struct {
	DB   DatabaseID `json:"db"`
	Node string     `json:"node"` // empty if a replica leaves the request to the owner, wherever that is
	// JustLeft says that the request was being served until the database was handed over.
	JustLeft bool `json:"-"`
}

func (e *Elsewhere) Error() string {
	if e.Node == "" {
		return fmt.Sprintf("a replica of database %s cannot answer", e.DB)
	}
	return fmt.Sprintf("database %s is served by node %s", e.DB, e.Node)
}

func (e *Elsewhere) Unwrap() error { return ErrNotCommitted }
