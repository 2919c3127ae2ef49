// Package record is what clients sent and got back during a run, and what was done
// to the cluster meanwhile. It is all that the judge sees.
//
// The data under test is chiefly lists. A transaction that writes appends its own
// id to at least one, and nothing is ever removed. So the lists at the end say
// which transactions were applied, and in what order.
package record

import (
	"fmt"
	"strings"
	"time"
)

// Record is a whole run. Its times are counted from the start of the run, on the
// monotonic clock of the one process that holds all the clients.
type Record struct {
	Header
	Ops    []Op
	Faults []Fault
	// Reported are faults that the run did not bring about itself. They label waits, and excuse nothing.
	Reported []Fault
	Alarms   []Alarm
	Lists    map[Key][]ID // as they were at the end
	Audited  bool         // Lists is complete
}

// Header describes a run.
type Header struct {
	Seed     uint64
	Began    time.Time
	Nodes    []string
	Lease    time.Duration
	Patience time.Duration // how long service may take to come back
	// EveryNode says that each node should serve, rather than just one of them.
	EveryNode bool
	// OneClock says that the nodes read the same time of day as the clients, except in a
	// fault that says otherwise.
	OneClock bool
}

// ID numbers a transaction, from 1.
type ID int64

// Key names a list.
type Key int64

// Stamp is a commit time, in microseconds since 1970. Zero means not known.
type Stamp int64

func (s Stamp) String() string { return time.UnixMicro(int64(s)).UTC().Format(time.RFC3339Nano) }

// Kind says what a transaction was for.
type Kind string

// The kinds that the judge treats specially. The rest are only labels.
const (
	Register Kind = "register" // one statement, on a list that only such statements write
	Restore  Kind = "restore"  // a reading of a past moment, which owes nothing to real time
	Branch   Kind = "branch"
	Settle   Kind = "settle" // a commit after the load, which leaves none in doubt
	Final    Kind = "final"  // the books and images that go with Record.Lists
)

// Outcome is what the client was told.
type Outcome string

// The outcomes, by the rules of docs/errors.md.
const (
	OK         Outcome = "ok"
	RolledBack Outcome = "rolled-back" // by choice, and ROLLBACK succeeded
	Refused    Outcome = "refused"     // certainly not committed
	Unknown    Outcome = "unknown"
)

// Op is one attempt at a transaction.
type Op struct {
	ID         ID
	Kind       Kind
	Node       int
	Start, End time.Duration // before the first byte was sent; after the outcome was heard
	Outcome    Outcome
	Code       uint16 `json:",omitzero"` // MySQL's, or 0 if the connection failed
	Error      string `json:",omitzero"`
	Stamp      Stamp  `json:",omitzero"`
	// Firm says that its reads were never provisional, whatever the outcome.
	Firm bool `json:",omitzero"`

	// PastReaders is set on a read AS OF. It counts the others, in any database, that overlapped it.
	PastReaders int64 `json:",omitzero"`

	Reads    []Read    `json:",omitzero"`
	Appends  []Key     `json:",omitzero"` // noted before they were sent
	Swap     *Swap     `json:",omitzero"`
	Transfer *Transfer `json:",omitzero"`
	Seen     *Seen     `json:",omitzero"`
}

// Read is a list as it was seen, in brief, less the reader's own append.
type Read struct {
	Key    Key
	Len    int32  `json:",omitzero"`
	Digest uint32 `json:",omitzero"`
	Last   ID     `json:",omitzero"`
	// Wrote says that the reader had appended to this list; SawOwn, that it saw so.
	Wrote  bool `json:",omitzero"`
	SawOwn bool `json:",omitzero"`
	// Firm is Op.Firm for this read alone.
	Firm bool `json:",omitzero"`
}

// Summarize returns the Read of a list.
func Summarize(key Key, list []ID) Read {
	r := Read{Key: key, Len: int32(len(list))}
	for _, id := range list {
		r.Digest, r.Last = Extend(r.Digest, id), id
	}
	return r
}

// Extend returns the digest of a list after an append.
func Extend(digest uint32, id ID) uint32 {
	return uint32((uint64(digest)<<32 ^ uint64(id)) * 0x9e3779b97f4a7c15 >> 32)
}

// Swap makes an append depend on the list's last id, which is 0 if it is empty.
type Swap struct {
	Key    Key
	Expect ID
	Missed bool `json:",omitzero"`
}

// Transfer moves money between two accounts of one book. All open with nothing.
type Transfer struct{ From, To, Amount int64 }

// Seen is what a transaction read besides lists.
type Seen struct {
	Total  *int64  `json:",omitzero"` // of one book
	Images []Image `json:",omitzero"`
	// Counts of the same rows: through an index, and without it.
	Indexed, Scanned int64 `json:",omitzero"`
	// Balances are all the accounts of a copy, which should hold exactly the
	// commits up to Until.
	Balances []int64 `json:",omitzero"`
	Until    Stamp   `json:",omitzero"`
}

// Image is a row of the images table. Each append to a list with a negative key
// replaces that key's one image, with ImageOf the transaction.
type Image struct {
	Key      Key
	Writer   ID
	Checksum uint32
}

// Fault was in force from Start to End, at least.
type Fault struct {
	Name       string
	Detail     string `json:",omitzero"`
	Start, End time.Duration
	// Survivable says that commits should have resumed while it was in force.
	Survivable bool `json:",omitzero"`
	// Outage says that no node could hear from the store.
	Outage bool `json:",omitzero"`
	// Total says that nothing could be expected to commit while it lasted.
	Total bool `json:",omitzero"`
	// Corrupt says that pages in the store were corrupt.
	Corrupt bool `json:",omitzero"`
	// Weather says that the store was merely unreliable.
	Weather bool `json:",omitzero"`
	// WrongClock says that a node's clock was wrong.
	WrongClock bool `json:",omitzero"`
	// Stopping is from when a node got SIGTERM until it had ended.
	Stopping [2]time.Duration `json:",omitzero"`
}

// Alarm is trouble that was seen other than by a client, such as a crash.
type Alarm struct {
	Rule, Text string
	// Unless, if it is set, names a fault that would explain the trouble, had it been in force at At.
	Unless string        `json:",omitzero"`
	At     time.Duration `json:",omitzero"`
}

// AnyFault, as an Alarm's Unless, stands for every fault, and for weather.
const AnyFault = "any"

// LongStop, as an Alarm's Unless, stands for a stop that has outlasted the minute which it gives statements.
const LongStop = "long stop"

// BlamesStop reports whether an error is the one that such a statement gets.
func BlamesStop(code uint16, message string) bool {
	return code == 1317 && strings.Contains(message, "the node is stopping")
}

// Acknowledged reports whether the client was told that its writes are committed.
func (op *Op) Acknowledged() bool { return op.Outcome == OK && len(op.Appends) > 0 }

func (op *Op) String() string {
	return fmt.Sprintf("%s %d (node%d, %.3f-%.3fs, %s)", op.Kind, op.ID, op.Node+1, op.Start.Seconds(), op.End.Seconds(), op.Outcome)
}
