package run

import (
	"fmt"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/planner"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/variable"
)

// A session that loads a dump runs somebody else's SQL with an administrator's privileges, and may be cut off
// at any moment. So it names its staging database, and from then on can change nothing else. The server also
// records each of its steps in the commit that makes the step, so that none runs twice. See docs/import.md.

// Staging implements storage.Session.
func (s *Session) Staging() bool { return s.vars.Staging.Database != "" }

// refuseOutsideStaging refuses the statements that act on the cluster. The privilege checker refuses other databases.
func (s *Local) refuseOutsideStaging(req *Request) error {
	if !s.Staging() {
		return nil
	}
	if s.CallsCommand(req) || req.Statement.Is(parse.Administers) {
		return sqlerr.DatabaseDenied.New("An import can change nothing outside its own database: %.80s", req.Statement.Text)
	}
	return nil
}

// checkStagingVariable keeps a session from leaving its staging database.
func (s *host) checkStagingVariable(name string) error {
	if s.Staging() && strings.EqualFold(name, variable.ImportInto) {
		return sqlerr.DatabaseDenied.New("%s cannot be changed once it is set", variable.ImportInto)
	}
	return nil
}

// recordImportStep adds the session's step to the table that has the staging database's own name, in the
// transaction of the statement that has just run. If the step is there already, the statement fails as a duplicate.
func (s *Local) recordImportStep(ctx *sql.Context, req *Request) error {
	staging := s.vars.Staging
	_, deletes := req.Statement.AST.(*sqlparser.Delete)
	if staging.Step == 0 || req.Describe || req.Statement.Kind != parse.Define && !deletes {
		return nil
	}
	name := strings.ReplaceAll(staging.Database, "`", "``")
	st, err := parse.ParseOne(fmt.Sprintf("INSERT INTO `%s`.`%[1]s` VALUES (%d)", name, staging.Step), sqlparser.ParserOptions{})
	if err != nil {
		return err
	}
	s.run.phase = planning
	_, err = s.definitions.of(&Request{Input: planner.Input{Statement: st}, record: record{time: req.time}}).Insert(ctx, st.AST.(*sqlparser.Insert))
	return err
}
