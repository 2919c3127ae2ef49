// Package base holds the vocabulary that every layer shares: identifiers,
// references to stored objects, the classes of error, and word of stalls.
package base

import (
	"cmp"
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"time"
)

// DatabaseID names a database in the store. It is random, so dropping or
// renaming a database never makes an object's name come round again.
type DatabaseID [16]byte

// SystemDatabase is the one database whose ID is known in advance. It holds
// the names of the others.
var SystemDatabase DatabaseID

// NewDatabaseID returns an ID that has never been used.
func NewDatabaseID() DatabaseID {
	var id DatabaseID
	rand.Read(id[:])
	return id
}

func (id DatabaseID) String() string { return hex.EncodeToString(id[:]) }

// MarshalText implements encoding.TextMarshaler.
func (id DatabaseID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *DatabaseID) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(len(id)) {
		return fmt.Errorf("database id %q is not %d hex digits", text, hex.EncodedLen(len(id)))
	}
	_, err := hex.Decode(id[:], text)
	return err
}

// Epoch counts the writers of a database. Each claim starts the next epoch,
// and exactly one process ever writes in it. A branch goes on counting from
// its source, so an epoch also tells which ancestor owns an object.
type Epoch uint32

// Slot is a position in one epoch's log. The first is 1.
type Slot uint64

// Seq is a commit's place in the history of its database. The first is 1, and
// there are no gaps.
type Seq uint64

// Timestamp is a commit time in microseconds since 1970. It rises with Seq.
type Timestamp int64

// TimestampOf rounds t down to a Timestamp.
func TimestampOf(t time.Time) Timestamp { return Timestamp(t.UnixMicro()) }

// Time returns ts in UTC.
func (ts Timestamp) Time() time.Time { return time.UnixMicro(int64(ts)).UTC() }

func (ts Timestamp) String() string { return ts.Time().Format("2006-01-02T15:04:05.000000Z") }

// Commit identifies a committed transaction.
type Commit struct {
	Seq  Seq       `json:"seq"`
	Time Timestamp `json:"time"`
}

// ObjectID identifies a pack, blob, archive or heat map within a database and its
// branches. An epoch's writer numbers all four kinds from one counter.
type ObjectID struct {
	Epoch  Epoch  `json:"epoch"`
	Number uint64 `json:"number"`
}

func (id ObjectID) String() string { return fmt.Sprintf("%d-%d", id.Epoch, id.Number) }

// Compare orders IDs by age.
func (id ObjectID) Compare(other ObjectID) int {
	return cmp.Or(cmp.Compare(id.Epoch, other.Epoch), cmp.Compare(id.Number, other.Number))
}
