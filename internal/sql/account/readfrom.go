package account

import (
	"encoding/json"
	"strings"

	"github.com/dolthub/go-mysql-server/sql/mysql_db"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// readFromKey is the one key of an ATTRIBUTE clause that is stored. It is the account's default for the variable of that name.
const readFromKey = "varve_read_from"

var errBadAttribute = sqlerr.WrongArguments.New(`ATTRIBUTE takes a JSON object in which "%s" is "replica", "owner" or null`, readFromKey)

// setAttribute leaves the account alone unless the clause names readFromKey.
func setAttribute(user *mysql_db.User, clause string) error {
	if !strings.Contains(clause, readFromKey) {
		return nil
	}
	var given map[string]any
	err := json.Unmarshal([]byte(clause), &given)
	from, named := given[readFromKey]
	if err != nil || !named || from != nil && from != "owner" && from != "replica" {
		return errBadAttribute
	}
	stored := attributesOf(user)
	stored.ReadsReplicas = from == "replica"
	stored.storeIn(user)
	return nil
}

func (e *edit) alterAttribute(ast *parse.UserAttribute) error {
	users, err := e.findToChange([]sqlparser.AccountName{ast.Of}, false)
	if err != nil {
		return err
	} else if !strings.Contains(ast.JSON, readFromKey) {
		return errBadAttribute
	}
	return setAttribute(users[0], ast.JSON)
}

// Attribute returns the text of the ATTRIBUTE clause that an account has kept, or "".
func Attribute(user *mysql_db.User) string {
	if !attributesOf(user).ReadsReplicas {
		return ""
	}
	return `{"` + readFromKey + `": "replica"}`
}

// ReadsReplicas reports whether the account's sessions read from replicas by default.
func (p *Principal) ReadsReplicas() bool { return p.current().readsReplicas }
