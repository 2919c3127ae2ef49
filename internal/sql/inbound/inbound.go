// Package inbound is the protocol between a database that is moving in from another server and its importer
// (internal/tool/movein). The importer reads a Status by CALL varve.import_status(database), and sends each Step as
//
//	ALTER DATABASE name APPLY IMPORT 'the step, in base64'
//
// Invariants:
//   - A step is one commit. It fails unless its importer is the database's, and the position is the one that it expects.
//   - From Begin to Open, nothing else changes the database.
//   - After Open the database takes no step, ever.
package inbound

import (
	"cmp"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"time"

	"github.com/varvedb/varve/internal/base/codec"
)

// Position is a place in the source's binary log. It is zero until the first copy is complete.
type Position struct {
	File string `json:"file"`
	// Created is when the file was, in seconds. It tells the file from one that has its name after the log has been reset.
	Created uint32 `json:"created"`
	// Offset is always between two transactions.
	Offset uint32 `json:"offset"`
	// Part counts the changes that have been taken of the next transaction, if that does not fit one commit.
	Part int `json:"part,omitempty"`
	// Left counts the rows of the last of those changes that are still to be made. See Advance.
	Left int `json:"left,omitempty"`
}

func (p Position) String() string { return fmt.Sprintf("%s:%d", p.File, p.Offset) }

// Before reports whether p is earlier in the log than q.
func (p Position) Before(q Position) bool {
	return cmp.Or(len(p.File)-len(q.File), cmp.Compare(p.File, q.File), cmp.Compare(p.Offset, q.Offset), p.Part-q.Part, q.Left-p.Left) < 0
}

// Source is where a database comes from.
type Source struct {
	URL string `json:"url"`
	// Server identifies the one whose log the positions are in.
	Server string `json:"server"`
	// Follows is false if the import ends with its first copy.
	Follows bool `json:"follows"`
	// AcceptsMySQLsJSON tells the cutover that the operator has given --accept-mysql-json.
	AcceptsMySQLsJSON bool `json:"acceptsMySQLsJSON,omitempty"`
}

// Status is how far a database has moved in. It is zero for one that never began to.
type Status struct {
	Source   Source   `json:"source"`
	Importer string   `json:"importer"` // empty once the database is open for writes
	Position Position `json:"position"`
	Note     []byte   `json:"note"`
	// GTIDs are those of the database's own feed up to the cutover, if the feed was on then.
	GTIDs string `json:"gtids"`
}

// Verb is what a step does.
type Verb string

const (
	// Begin closes an empty database to writes, and makes the Successor its importer.
	Begin Verb = "begin"
	// Claim replaces the importer by the Successor, which fences every step that is still on its way.
	Claim Verb = "claim"
	// Apply runs the Definition or makes the Changes, and moves the position.
	Apply Verb = "apply"
	// Advance is Apply for Changes whose cascades fit no commit. It goes on from anywhere between From and To, and stops
	// within a cascade once it has written MostBytes. So it is repeated until the position is To.
	Advance Verb = "advance"
	// Note stores the importer's Note, which means nothing to the server.
	Note Verb = "note"
	// Open raises the Counters, and opens the database for writes.
	Open Verb = "open"
)

// Step is one commit of an importer.
type Step struct {
	Verb                Verb
	Importer, Successor string
	Source              Source
	From, To            Position
	// Early says that the step which leads to From may not have arrived yet. Of such steps, the last with a Definition leads to Defined.
	Early      bool
	Defined    Position
	Definition *Definition
	Note       []byte
	Counters   map[string]uint64 // each table's next AUTO_INCREMENT number
	Changes    []Change          `json:"-"`
	Ends       []Position        `json:",omitempty"` // of each change, for Advance
	MostBytes  int64             `json:",omitempty"`
}

// Definition is DDL of the source. It runs with the settings of the importer's session.
type Definition struct {
	Text     string
	Original string    // the name by which it may refer to the database
	Time     time.Time // what NOW() was, or zero
}

// Change is consecutive changes of one kind to the rows of a table.
type Change struct {
	Table   string
	Flags   Flags
	Columns int
	Images  []byte // for each row its old values, its new ones or both, by AppendValue
}

// Flags describe a Change.
type Flags byte

// The flags. An update has both images.
const (
	HasOld Flags = 1 << iota
	HasNew
	NoCascades
	// MayEndInHashes says that the images may have further columns: those that MariaDB hides, for its long unique keys.
	MayEndInHashes
)

// Fits reports whether the images are of a table with so many columns.
func (c *Change) Fits(columns int) bool {
	return c.Columns == columns || c.Columns > columns && c.Flags&MayEndInHashes != 0
}

// Encode appends the base64 of
//
//	| length, JSON | for each change: length, table | flags | columns | length, images |
func (s *Step) Encode(dst []byte) []byte {
	head, err := json.Marshal(s)
	if err != nil {
		panic(fmt.Sprintf("inbound: %v", err))
	}
	data := codec.AppendBytes(nil, head)
	for _, c := range s.Changes {
		data = append(codec.AppendBytes(data, []byte(c.Table)), byte(c.Flags), byte(c.Columns), byte(c.Columns>>8))
		data = codec.AppendBytes(data, c.Images)
	}
	return base64.StdEncoding.AppendEncode(dst, data)
}

// Decode is the inverse of Encode.
func Decode(text string) (*Step, error) {
	data, err := base64.StdEncoding.DecodeString(text)
	if err != nil {
		return nil, err
	}
	r, s := codec.NewReader(data), new(Step)
	if err := json.Unmarshal(r.Bytes(), s); err != nil {
		return nil, err
	}
	for r.Len() > 0 && r.Err() == nil {
		s.Changes = append(s.Changes, Change{string(r.Bytes()), Flags(r.Byte()), int(r.Byte()) | int(r.Byte())<<8, r.Bytes()})
	}
	return s, r.Finish()
}
