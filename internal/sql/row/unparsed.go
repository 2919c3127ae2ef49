package row

import (
	"bytes"
	"context"
	"fmt"

	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/document"
	"github.com/varvedb/varve/internal/sql/value"
)

// Unparsed is a document as a scan yields it. Most filters want one member, which is found without parsing the rest.
// It belongs to one statement's goroutine, and is found only in expr.Env.Columns and in the rows that operators save from there.
type Unparsed struct {
	stored   []byte
	parsed   any // a types.JSONDocument, once it has been asked for
	searches int
	self     value.Document // see value.ParsedAt
}

// Text returns about what a client would see.
func (u *Unparsed) Text() []byte { return u.stored }

func (u *Unparsed) parse(ctx context.Context) (any, error) {
	if u.parsed == nil {
		doc, err := ParseJSON(u.stored)
		if err != nil {
			return doc, malformed(ctx, err)
		}
		u.parsed = doc
	}
	return u.parsed, nil
}

// Narrow follows the members with which a path begins. It returns the part that they lead to, if any, and the rest of the path.
func (u *Unparsed) Narrow(ctx context.Context, path document.Path) (part any, rest document.Path, found bool, _ error) {
	const searchesPerParse = 8 // about, in cost. A join may search one document for each row of another table.
	u.searches++
	if u.searches > searchesPerParse || u.parsed != nil || bytes.IndexByte(u.stored, endOfText) >= 0 {
		doc, err := u.parse(ctx)
		return doc.(types.JSONDocument).Val, path, true, err
	}
	r := jsonReader{rest: u.stored}
	for name, ok := path.FirstMember(); ok; name, ok = path.FirstMember() {
		path = path[1:]
		if !r.enter(name) {
			return nil, nil, false, malformed(ctx, r.err)
		}
	}
	part = r.value(0)
	return part, path, true, malformed(ctx, r.err)
}

// malformed returns the error of a read that has met a damaged row, or nil if cause is.
func malformed(ctx context.Context, cause error) error {
	if cause == nil {
		return nil
	}
	return Failed(ctx, fmt.Errorf("malformed row: %w", cause))
}
