package catalog

import (
	"encoding/binary"
	"math"
	"strings"

	"github.com/varvedb/varve/internal/engine/kv"
)

// The keys of a database. Names are in lower case, and IDs are uvarints.
//
//	"cb"                    whether the feed is on, and when it has been: a storage.Feed
//	"cc"                    the database's default collation
//	"cf" name               exists if a foreign key has this name
//	"cg" ID                 the Guard of the table whose rows have this ID
//	"cj" ID                 a Job
//	"cl" ID                 never written: the lock on it shows that the Job's statement is running, or that a table's writers are paused
//	"cm"                    where the database is moving in from, and which importer may write
//	"cn" name               an Entry: the table or view of this name
//	"cp" name               a stored procedure
//	"cr"                    rewritten when a view, trigger, procedure or function changes
//	"ct"                    all triggers
//	"cu" name               a stored function
//	"cv"                    rewritten when an Entry changes
//	"d"  ID key             a row, an entry of an index, or under a Job's own ID its progress
//	"mn", "mp"              that importer's note, and its position in the source's log
//	"s"  ID number          a high-water mark of an AUTO_INCREMENT counter; ID 0 counts the IDs themselves
//	"x"  ID                 how far the table whose rows have this ID has been Stripped
var (
	FeedKey           = []byte("cb")
	CollationKey      = []byte("cc")
	ArrivalKey        = []byte("cm")
	RoutineVersionKey = []byte("cr")
	TriggersKey       = []byte("ct")
	EntryVersionKey   = []byte("cv")

	ImporterNoteKey   = []byte("mn")
	SourcePositionKey = []byte("mp")

	Schema     = kv.Prefix([]byte("c"))
	Jobs       = kv.Prefix([]byte("cj"))
	Entries    = kv.Prefix([]byte("cn"))
	Procedures = kv.Prefix([]byte("cp"))
	Functions  = kv.Prefix([]byte("cu"))
	Data       = kv.Prefix([]byte("d"))
	Marks      = kv.Prefix([]byte("s"))
)

// ID identifies an index, a counter or a job. None is used twice.
type ID uint64

func (id ID) key(prefix string) []byte {
	key := binary.AppendUvarint(append(make([]byte, 0, 8), prefix...), uint64(id))
	return key[:len(key):len(key)]
}

// DataPrefix begins every key of the index with this ID.
func (id ID) DataPrefix() []byte { return id.key("d") }

// MarkPrefix begins every key of the counter with this ID.
func (id ID) MarkPrefix() []byte { return id.key("s") }

// GuardKey is read by every writer of the table whose primary index has this ID.
func (id ID) GuardKey() []byte { return id.key("cg") }

// StrippedKey holds the Stripped of the table whose primary index has this ID. It is outside
// Schema, whose cache would be emptied by each step of progress.
func (id ID) StrippedKey() []byte { return id.key("x") }

// JobKey holds the Job with this ID.
func (id ID) JobKey() []byte { return id.key("cj") }

// GateKey is locked for as long as the statement that began the Job runs. That of
// a table's primary index is locked while the table's writers are paused.
func (id ID) GateKey() []byte { return id.key("cl") }

// CutID returns the ID in a key of span, which is Jobs, Data or Marks, and the key up to its end.
func CutID(span kv.Span, key []byte) (_ ID, prefix []byte) {
	id, n := binary.Uvarint(key[len(span.Start):])
	if n <= 0 {
		return math.MaxUint64, key
	}
	return ID(id), key[:len(span.Start)+n]
}

func named(prefix, name string) []byte {
	return append(append(make([]byte, 0, len(prefix)+len(name)), prefix...), Fold(name)...)
}

// Fold returns the form in which names are compared.
func Fold(name string) string { return strings.ToLower(name) }

// SameName reports whether two names are one table's. It has to agree with the keys below, which
// strings.EqualFold does not: that takes "ſ" for "s" and "ς" for "σ".
func SameName(a, b string) bool { return a == b || Fold(a) == Fold(b) }

// EntryKey holds the Entry with this name.
func EntryKey(name string) []byte { return named("cn", name) }

// ProcedureKey holds the procedure with this name.
func ProcedureKey(name string) []byte { return named("cp", name) }

// FunctionKey holds the function with this name.
func FunctionKey(name string) []byte { return named("cu", name) }

// ForeignKeyNameKey exists if a foreign key has this name.
func ForeignKeyNameKey(name string) []byte { return named("cf", name) }
