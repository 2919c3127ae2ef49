package session

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
)

// adoptCollation gives string constants the collation that the client logged in with. Text is
// always taken for UTF-8, so one of another character set stands for its like in utf8mb4.
func (s *Session) adoptCollation(named sql.CollationID) {
	_, rules, ok := strings.Cut(named.Name(), "_")
	if named == sql.Collation_Unspecified || !ok {
		return
	}
	collation, err := sql.ParseCollation("", "utf8mb4_"+rules, false)
	if err != nil || collation.Sorter() == nil || named == sql.Collation_latin1_swedish_ci { // which clients name for want of a locale
		collation = sql.Collation_utf8mb4_general_ci
	}
	if err := s.BaseSession.SetSessionVariable(s.template, "collation_connection", collation.Name()); err != nil {
		panic(err)
	}
}
