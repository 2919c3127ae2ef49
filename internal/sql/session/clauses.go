package session

import (
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/account"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/statement"
)

// refuseIgnoredClauses stops an administrative statement that would succeed without doing what it says.
func refuseIgnoredClauses(st *statement.Statement) error {
	if st.Kind == statement.Account {
		return account.Check(st.AST)
	}
	if flush, ok := st.AST.(*sqlparser.Flush); ok && flush.Option.ReadLock {
		return sqlerr.Unsupported.New("FLUSH TABLES WITH READ LOCK is not supported; for a consistent dump, use --single-transaction")
	}
	return nil
}
