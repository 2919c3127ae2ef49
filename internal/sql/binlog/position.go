package binlog

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/vitess/go/mysql"

	"github.com/varvedb/varve/internal/base"
)

// Source is a database, as the server that a replica takes it for. It is the database's ID until its store is adopted: see History.
type Source base.DatabaseID

// UUID returns its server_uuid.
func (s Source) UUID() string { return mysql.SID(s).String() }

// ServerID returns its server_id, which is far above those that people choose, and fits a signed integer.
func (s Source) ServerID() uint32 { return 1<<30 | le.Uint32(s[:])>>2 }

// generation is the number that a fork raises. The other half of a Source is then the fork's nonce.
func (s Source) generation() uint64 { return binary.BigEndian.Uint64(s[:]) }

// History says which Source each commit of a database is from, oldest first.
//
// An adopted copy of a store may use commit numbers again. So the commits that follow an adoption are from a new
// Source, as they are in MySQL after a replica has been promoted. A reader can go on only if all that it has is in the History.
type History []Term

// Term is the commits of one Source: those after After, up to and including Last. It may have none.
type Term struct {
	Source      Source
	After, Last base.Seq
}

// NewHistory returns that of a database whose store has never been adopted.
func NewHistory(id base.DatabaseID) History { return History{{Source(id), 0, math.MaxInt64}} }

// Fork returns a History in which the commits after one are from a new Source. The names of its files sort after all earlier ones.
func (h History) Fork(nonce [8]byte, after base.Seq) History {
	next := Source(append(binary.BigEndian.AppendUint64(nil, h.Current().generation()+1), nonce[:]...))
	h = slices.Clone(h)
	for i := range h {
		h[i].Last = min(h[i].Last, after)
	}
	return append(h, Term{next, after, math.MaxInt64})
}

// Current returns the Source of the commits that are yet to be made.
func (h History) Current() Source { return h[len(h)-1].Source }

// Last returns the last commit that is from a Source, or zero for a Source that only another copy of the store has.
// It reports false if the Source is another database, or another server.
func (h History) Last(s Source) (_ base.Seq, ofDatabase bool) {
	const mostForks = 1 << 20
	if i := slices.IndexFunc(h, func(t Term) bool { return t.Source == s }); i >= 0 {
		return h[i].Last, true
	}
	return 0, s.generation()-h[0].Source.generation() < mostForks
}

// File returns the file that begins after a commit.
func (h History) File(after base.Seq) File {
	i := slices.IndexFunc(h[:len(h)-1], func(t Term) bool { return after < t.Last })
	if i < 0 {
		i = len(h) - 1
	}
	return File{History: h, Source: h[i].Source, After: after}
}

// File is the events of all the commits of one Source after some commit. None is stored, and one may begin anywhere. So
// the position after a commit is known without counting bytes: it is the start of the file that begins there.
type File struct {
	History History
	Source  Source
	After   base.Seq
}

// FirstOffset is that of a file's first event.
const FirstOffset = 4

// GTIDs returns the set of all commits before the file. The number in a commit's GTID is its base.Seq.
func (f File) GTIDs() string {
	var sets []string
	for _, t := range f.History {
		if first, last := t.After+1, min(t.Last, f.After); first == last {
			sets = append(sets, fmt.Sprintf("%s:%d", t.Source.UUID(), first))
		} else if first < last {
			sets = append(sets, fmt.Sprintf("%s:%d-%d", t.Source.UUID(), first, last))
		}
	}
	return strings.Join(sets, ",")
}

// EndsAt reports whether the commit that follows one is from another Source, and so belongs in another file.
func (f File) EndsAt(commit base.Seq) bool {
	last, _ := f.History.Last(f.Source)
	return commit >= last
}

// String returns the file's name: its Source, and the number of its first commit. Names sort in the order of the log.
func (f File) String() string { return fmt.Sprintf("%v.%015d", base.DatabaseID(f.Source), f.After+1) }

// ParseFile is the inverse of File.String.
func (h History) ParseFile(name string) (f File, ok bool) {
	id, number, _ := strings.Cut(name, ".")
	first, err := strconv.ParseUint(number, 10, 63)
	f.History, f.After = h, base.Seq(first-1)
	ok = (*base.DatabaseID)(&f.Source).UnmarshalText([]byte(id)) == nil && err == nil && first > 0
	return f, ok
}
