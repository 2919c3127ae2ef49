package feed

import (
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// Pin stands in for FLUSH TABLES WITH READ LOCK. A dump takes that lock so that its rows and its position agree.
// A transaction on one snapshot does as much and stops no writer, if it lasts until UNLOCK TABLES.
type Pin int

const (
	Unpinned Pin = iota
	pinned
	// adopted means that the client has begun a transaction of its own, which keeps the snapshot after UNLOCK TABLES.
	adopted
)

var errReadLock = sqlerr.Code{Number: 1223, State: "HY000"}.New("Can't execute the query because you have a conflicting read lock")

// AsksForPin reports whether a statement is FLUSH TABLES WITH READ LOCK.
func AsksForPin(st *parse.Statement) bool {
	flush, ok := st.AST.(*sqlparser.Flush)
	return ok && flush.Option.ReadLock && len(flush.Option.Tables) == 0
}

// On returns what to run in place of a statement that asks for the pin, or that is sent while it is held.
func (p *Pin) On(st *parse.Statement, autocommit bool) (*parse.Statement, error) {
	const nothing = "/* */"
	instead := nothing
	switch st.AST.(type) {
	case *parse.Begin:
		*p = adopted
	case *parse.End:
		*p = pinned
	case *sqlparser.UnlockTables:
		if *p == pinned && autocommit { // otherwise the transaction is the client's to end
			instead = "ROLLBACK"
		}
		*p = Unpinned
	case *sqlparser.Flush:
		if *p == Unpinned {
			*p, instead = pinned, "START TRANSACTION WITH CONSISTENT SNAPSHOT"
		}
	default:
		if _, sets := st.AST.(*sqlparser.Set); sets && st.Kind == parse.Control && *p == pinned {
			break // SET TRANSACTION is for the one that the client is about to begin, which will adopt the pin
		} else if st.Is(parse.Writes | parse.MayCommit) {
			return nil, errReadLock
		}
		return st, nil
	}
	return parse.ParseOne(instead, sqlparser.ParserOptions{})
}
