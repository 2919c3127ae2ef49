package binlog

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/dolthub/vitess/go/mysql"

	"github.com/varvedb/varve/internal/base"
)

// Source is a database, as the server that a replica takes it for.
type Source base.DatabaseID

// UUID returns its server_uuid.
func (s Source) UUID() string { return mysql.SID(s).String() }

// ServerID returns its server_id, which is far above those that people choose, and fits a signed integer.
func (s Source) ServerID() uint32 { return 1<<30 | le.Uint32(s[:])>>2 }

// GTIDs returns the set of all commits up to one. The number in a commit's GTID is its base.Seq.
func (s Source) GTIDs(last base.Seq) string {
	switch last {
	case 0:
		return ""
	case 1:
		return s.UUID() + ":1"
	}
	return fmt.Sprintf("%s:1-%d", s.UUID(), last)
}

// File is the events of all the commits after some commit. None is stored, and one may begin anywhere. So
// the position after a commit is known without counting bytes: it is the start of the file that begins there.
type File struct {
	Source Source
	After  base.Seq
}

// FirstOffset is that of a file's first event.
const FirstOffset = 4

// String returns the file's name: the database's ID, and the number of its first commit. Names sort in the order of the log.
func (f File) String() string { return fmt.Sprintf("%v.%015d", base.DatabaseID(f.Source), f.After+1) }

// ParseFile is the inverse of File.String.
func ParseFile(name string) (f File, ok bool) {
	id, number, _ := strings.Cut(name, ".")
	first, err := strconv.ParseUint(number, 10, 63)
	f.After = base.Seq(first - 1)
	ok = (*base.DatabaseID)(&f.Source).UnmarshalText([]byte(id)) == nil && err == nil && first > 0
	return f, ok
}
