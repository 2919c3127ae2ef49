package row

import (
	"bytes"
	"context"

	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/value"
)

// A JSON value is its stored form, in bytes or in a blob, or else a value.Document: a tree, or an *Unparsed.

// tree is a document that has been parsed or computed.
type tree struct {
	root any
	self value.Document // see value.ParsedAt
}

func (t *tree) Stored(context.Context) ([]byte, error) { return storedDocument(t.root) }

// Document returns the value of a parsed document.
func Document(root any) value.Value {
	t := &tree{root: root}
	t.self = t
	return value.ParsedAt(&t.self)
}

// DocumentOf is the reverse of Document. It returns false for any value that Document did not make.
func DocumentOf(v value.Value) (root any, ok bool) {
	if v.Form() != value.FormDocument {
		return nil, false
	}
	if t, ok := v.Document().(*tree); ok {
		return t.root, true
	}
	return nil, false
}

// Parse returns the parsed document of any JSON value that is not NULL.
func Parse(ctx context.Context, v value.Value) (root any, err error) {
	switch v.Form() {
	case value.FormBlob:
		return largeJSON{largeOf(v)}.ToInterface(ctx)
	case value.FormBytes:
		doc, err := ParseJSON(v.Bytes())
		return doc.Val, malformed(ctx, err)
	}
	switch d := v.Document().(type) {
	case *Unparsed:
		doc, err := d.parse(ctx)
		return doc.(types.JSONDocument).Val, err
	case boxedDocument:
		return d.ToInterface(ctx)
	default:
		return d.(*tree).root, nil
	}
}

// Searchable returns a document that is in its stored form as an *Unparsed, and any other value as it is.
func Searchable(v value.Value) value.Value {
	if v.Form() != value.FormBytes {
		return v
	}
	u := &Unparsed{stored: v.Bytes()}
	u.self = u
	return value.ParsedAt(&u.self)
}

// UnparsedOf returns nil for any value that Searchable did not make.
func UnparsedOf(v value.Value) *Unparsed {
	if v.Form() != value.FormDocument {
		return nil
	}
	u, _ := v.Document().(*Unparsed)
	return u
}

// Stored implements value.Document.
func (u *Unparsed) Stored(context.Context) ([]byte, error) { return u.stored, nil }

// Borrowed implements value.BorrowingDocument.
func (u *Unparsed) Borrowed() []byte { return u.stored }

// TextOf returns a stored document as a client sees it.
func TextOf(stored []byte) []byte {
	text, _, _ := bytes.Cut(stored, []byte{endOfText})
	return text
}
