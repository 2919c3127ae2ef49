// Package subject is the stored form of what a commit's notes (txn.Note) are about, in a database whose feed is on.
// The first byte of a subject is its Kind, and bytes and text follow their length.
//
// Invariants:
//   - A commit's first note is its Origin, unless it ends the feed.
//   - A commit describes each table that it changes, so its reader needs no schema.
package subject

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/codec"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/row"
)

// Kind says what a note is. The letters are stored.
type Kind byte

const (
	OfOrigin     Kind = 'o'
	OfRow        Kind = 'r' // its subject is a Table, and its values are the row before and after
	OfDefinition Kind = 'd'
	OfEnd        Kind = 'e' // the commit turns the feed off
)

// KindOf returns zero for an empty subject.
func KindOf(subject []byte) Kind {
	if len(subject) == 0 {
		return 0
	}
	return Kind(subject[0])
}

// Origin says who made a commit, and what its database was called then.
type Origin struct {
	Database string
	catalog.Account
}

// Encode returns
//
//	| 'o' | database | user | host |
func (o Origin) Encode() []byte {
	out := append(make([]byte, 0, 8+len(o.Database)+len(o.User)+len(o.Host)), byte(OfOrigin))
	return appendText(appendText(appendText(out, o.Database), o.User), o.Host)
}

// DecodeOrigin is the inverse of Origin.Encode.
func DecodeOrigin(subject []byte) (Origin, error) {
	r := codec.NewReader(subject)
	if Kind(r.Byte()) != OfOrigin {
		return Origin{}, errors.New("the notes do not begin with an origin")
	}
	return Origin{string(r.Bytes()), catalog.Account{User: string(r.Bytes()), Host: string(r.Bytes())}}, r.Finish()
}

func appendText(dst []byte, text string) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(text))), text...)
}

// Definition is a statement that changed the schema, with the settings that bear on its meaning.
type Definition struct {
	Text             string          `json:"text"`
	Began            base.Timestamp  `json:"began"` // its CURRENT_TIMESTAMP
	SQLMode          string          `json:"sqlMode"`
	TimeZone         string          `json:"timeZone"`
	Collation        sql.CollationID `json:"collation"` // of the connection
	ForeignKeyChecks bool            `json:"foreignKeyChecks"`
}

// Encode returns
//
//	| 'd' | JSON |
func (d Definition) Encode() []byte {
	body, err := json.Marshal(d)
	if err != nil {
		panic(fmt.Sprintf("subject: %v", err))
	}
	return append([]byte{byte(OfDefinition)}, body...)
}

// DecodeDefinition is the inverse of Definition.Encode.
func DecodeDefinition(subject []byte) (d Definition, err error) {
	err = json.Unmarshal(subject[1:], &d)
	return d, err
}

const (
	nullable = 1 << iota
	hidden
)

// EncodeTable returns as much of a description as it takes to read its rows. It is in every commit that changes one, so it is not JSON.
//
//	| 'r' | ID of the rows uvarint | name | column count uvarint | column ... | key part count uvarint | column ID, prefix uvarints ... |
//
// A column is
//
//	| ID uvarint | name | flags | type name | size uvarint | scale | collation ID uvarint | member count uvarint | member ... | fill |
func EncodeTable(t *catalog.Table) []byte {
	columns := Columns(t)
	out := appendText(binary.AppendUvarint([]byte{byte(OfRow)}, uint64(t.Indexes[0].ID)), t.Name)
	out = binary.AppendUvarint(out, uint64(len(columns)))
	for _, c := range columns {
		var flags byte
		var collation sql.CollationID
		if c.Nullable {
			flags |= nullable
		}
		if c.Hidden {
			flags |= hidden
		}
		if c.Type.Collation != "" {
			collation, _ = catalog.ParseCollation(c.Type.Collation) // the table could not be written otherwise
		}
		out = append(appendText(binary.AppendUvarint(out, uint64(c.ID)), c.Name), flags)
		out = append(binary.AppendUvarint(appendText(out, c.Type.Name), uint64(c.Type.Size)), c.Type.Scale)
		out = binary.AppendUvarint(binary.AppendUvarint(out, uint64(collation)), uint64(len(c.Type.Members)))
		for _, member := range c.Type.Members {
			out = appendText(out, member)
		}
		out = codec.AppendBytes(out, c.Fill)
	}
	out = binary.AppendUvarint(out, uint64(len(t.Indexes[0].Parts)))
	for _, part := range t.Indexes[0].Parts {
		out = binary.AppendUvarint(binary.AppendUvarint(out, uint64(part.Column)), uint64(part.Prefix))
	}
	return out
}

// Hints say what a MySQL replica needs, beside a table's rows, to apply them rightly.
type Hints struct {
	Search Search
	// TimeZone is the writer's, if a generated column or a check may depend on it. A replica computes those again.
	TimeZone string
}

// Search says how a replica finds the rows of an event. The numbers are stored.
type Search byte

const (
	// InOrder is for a table with a primary key.
	InOrder Search = iota
	// Together is for one without. The replica looks for all the old rows at once, and changes them in the order in which it meets them.
	Together
	// TogetherUnique is Together for a table with a unique key, in which that order could make a duplicate.
	TogetherUnique
)

// After returns a table's subject, followed unless the hints are zero by
//
//	| search | time zone |
func (h Hints) After(table []byte) []byte {
	if h == (Hints{}) {
		return table
	}
	return appendText(append(slices.Clip(table), byte(h.Search)), h.TimeZone)
}

// Columns returns those that the feed shows: all but the ones that exist for an index, which come last.
func Columns(t *catalog.Table) []catalog.Column {
	columns := t.Columns
	for len(columns) > 0 && columns[len(columns)-1].ForIndex {
		columns = columns[:len(columns)-1]
	}
	return columns
}

// DecodeTable is the inverse of EncodeTable. No column is virtual, since a note's rows have a field for each. It aliases subject.
func DecodeTable(subject []byte) (_ *catalog.Table, hints Hints, _ error) {
	r := codec.NewReader(subject[1:])
	t := &catalog.Table{Indexes: []catalog.Index{{ID: catalog.ID(r.Uvarint())}}, Name: string(r.Bytes())}
	for range r.Count() {
		c := catalog.Column{ID: row.ColumnID(r.Uvarint()), Name: string(r.Bytes())}
		flags := r.Byte()
		c.Nullable, c.Hidden = flags&nullable != 0, flags&hidden != 0
		c.Type = catalog.Type{Name: string(r.Bytes()), Size: int64(r.Uvarint()), Scale: r.Byte()}
		if collation := sql.CollationID(r.Uvarint()); collation != 0 {
			c.Type.Collation = collation.Name()
		}
		for range r.Count() {
			c.Type.Members = append(c.Type.Members, string(r.Bytes()))
		}
		c.Fill = r.Bytes()
		t.Columns = append(t.Columns, c)
	}
	for range r.Count() {
		t.Indexes[0].Parts = append(t.Indexes[0].Parts, catalog.Part{Column: row.ColumnID(r.Uvarint()), Prefix: int(r.Uvarint())})
	}
	if r.Len() > 0 {
		hints = Hints{Search(r.Byte()), string(r.Bytes())}
	}
	return t, hints, r.Finish()
}
