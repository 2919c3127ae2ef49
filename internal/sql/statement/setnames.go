package statement

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// keepCollations restores the COLLATE of SET NAMES, which the parser drops, as a
// further assignment. A routine is parsed again by others, so there it is refused.
func keepCollations(text string, ast sqlparser.Statement, options sqlparser.ParserOptions) error {
	set, isSet := ast.(*sqlparser.Set)
	if isSet && !slices.ContainsFunc(set.Exprs, setsNames) || !isSet && !definesRoutine(ast) {
		return nil
	}
	clauses := namesClauses(text, options)
	if !isSet {
		if slices.ContainsFunc(clauses, func(c namesClause) bool { return c.collation != "" && c.afterSet }) {
			return sqlerr.Unsupported.New("SET NAMES ... COLLATE is not supported in a routine; set collation_connection")
		}
		return nil
	}
	var assignments sqlparser.SetVarExprs
	for _, assignment := range set.Exprs {
		if assignments = append(assignments, assignment); !setsNames(assignment) || len(clauses) == 0 {
			continue
		}
		clause := clauses[0]
		if clauses = clauses[1:]; clause.collation == "" {
			continue
		}
		collation, err := sql.ParseCollation("", clause.collation, false)
		if err != nil {
			return err
		} else if charset, _ := sql.ParseCharacterSet(clause.charset); charset != collation.CharacterSet() {
			return sql.ErrCollationInvalidForCharSet.New(collation.Name(), clause.charset)
		} else if collation.Sorter() == nil {
			return sql.ErrCollationNotYetImplementedTemp.New(collation.Name())
		}
		assignments = append(assignments, &sqlparser.SetVarExpr{
			Scope: sqlparser.SetScope_Session, Name: sqlparser.NewColName("collation_connection"), Expr: sqlparser.NewStrVal([]byte(collation.Name())),
		})
	}
	set.Exprs = assignments
	return nil
}

func setsNames(e *sqlparser.SetVarExpr) bool {
	return e.Scope == sqlparser.SetScope_Session && e.Name.EqualString("names")
}

type namesClause struct {
	charset, collation string
	afterSet           bool // so it cannot be a column by that name
}

func namesClauses(text string, options sqlparser.ParserOptions) (clauses []namesClause) {
	var window [5]token // SET or a comma, NAMES, the character set, COLLATE, the collation
	slide := func(t token) {
		copy(window[:], window[1:])
		if window[4] = t; window[1].kind != sqlparser.NAMES || window[0].kind != sqlparser.SET && window[0].kind != ',' {
			return
		}
		clause := namesClause{charset: strings.ToLower(string(window[2].text)), afterSet: window[0].kind == sqlparser.SET}
		if window[3].kind == sqlparser.COLLATE && window[4].kind != sqlparser.DEFAULT {
			clause.collation = strings.ToLower(string(window[4].text))
		}
		clauses = append(clauses, clause)
	}
	for t := range tokens(text, options) {
		slide(t)
	}
	slide(token{})
	slide(token{})
	return clauses
}
