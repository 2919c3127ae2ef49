package session

import (
	"strings"
	"time"
	"unicode/utf8"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/account"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// refuseIgnoredClauses stops an administrative statement that would succeed without doing what it says.
func refuseIgnoredClauses(st *parse.Statement) error {
	if st.Kind == parse.Account {
		return account.Check(st.AST)
	}
	if flush, ok := st.AST.(*sqlparser.Flush); ok && flush.Option.ReadLock {
		return sqlerr.Unsupported.New("FLUSH TABLES WITH READ LOCK is not supported; for a consistent dump, use --single-transaction")
	}
	return nil
}

// refuseOtherEncodings is @@character_set_client. Statements are always read as UTF-8, so one in
// another encoding is run only if it is all ASCII. Refusing the variable instead would break
// dumps, which set it to latin1 around each trigger and view that such a client made.
func (s *Session) refuseOtherEncodings(req *request) error {
	if !s.vars.ASCIIOnly {
		return nil
	}
	misread := strings.ContainsFunc(req.statement.Text, func(r rune) bool { return r >= utf8.RuneSelf })
	for _, arg := range req.args { // one that is not valid UTF-8 is taken for bytes
		misread = misread || utf8.Valid(arg.Raw()) && utf8.RuneCount(arg.Raw()) < arg.Len()
	}
	if misread {
		return sqlerr.Unsupported.New("Text that is not ASCII must be sent as UTF-8; use SET NAMES utf8mb4")
	}
	return nil
}

// lockTimeout returns how long the running statement may wait for a lock. A change of
// schema also keeps to @@lock_wait_timeout, which migration tools lower.
func (s *Session) lockTimeout() time.Duration {
	if st := s.run.statement; st != nil && st.Kind == parse.Define {
		return s.vars.SchemaLockTimeout
	}
	return s.vars.LockTimeout
}
