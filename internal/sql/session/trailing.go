package session

import (
	"slices"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/bind"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// An application sees one call where its driver sends several statements: the rest of a packet, or a SET autocommit = 1 or a
// SHOW WARNINGS behind a commit. It takes an error of any of them for the call's, and retries if that says "not committed".
//
// Invariant: no statement that trails a commit says that it is safe to retry.

// TrailsCommit reports whether a statement may be part of a call that has committed.
func (s *Session) TrailsCommit(st *parse.Statement) bool {
	return s.underway.committed && (s.underway.samePacket || s.onlyTidies(st))
}

// onlyTidies reports whether a statement is outside any transaction, and neither uses rows nor begins any work, as GET_LOCK does.
func (s *Session) onlyTidies(st *parse.Statement) bool {
	if open, _ := s.InTransaction(); open {
		return false
	} else if end, ends := st.AST.(*parse.End); ends {
		return !end.Chain
	}
	return setsOnlyConstants(st) || !st.Is(parse.UsesRows|parse.Administers|parse.TakesNamedLock) && !bind.HasStoredCall(s.template, st.AST)
}

// behindCommit returns the error of a statement that trails a commit. A conflict is left as MySQL would give it.
func behindCommit(err error) error {
	if !sqlerr.EndsTransaction(err) || sqlerr.Conflict.Is(err) || sqlerr.UnknownOutcome.Is(err) {
		return err
	}
	return partlyCommitted("was", err)
}

// setsOnlyConstants reports whether a statement is a SET that needs no database and no account, and so can outlive any fault.
func setsOnlyConstants(st *parse.Statement) bool {
	set, ok := st.AST.(*sqlparser.Set)
	return ok && !st.Is(parse.Administers|parse.Vouches) && !slices.ContainsFunc(set.Exprs, func(x *sqlparser.SetVarExpr) bool {
		switch x.Expr.(type) {
		case *sqlparser.SQLVal, sqlparser.BoolVal, *sqlparser.NullVal:
			return x.Name.EqualString("charset") || x.Name.EqualString(parse.RolesVariable)
		}
		return true
	})
}
