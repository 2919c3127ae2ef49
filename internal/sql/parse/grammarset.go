package parse

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/sqlerr"
)

var scopes = []phrase[sqlparser.SetScope]{
	{"global", sqlparser.SetScope_Global}, {"session", sqlparser.SetScope_Session}, {"local", sqlparser.SetScope_Session},
	{"persist", sqlparser.SetScope_Persist}, {"persist_only", sqlparser.SetScope_PersistOnly},
}

// NextTransaction is the scope of SET @@transaction_isolation and its like, which do not say SESSION.
const NextTransaction sqlparser.SetScope = "next transaction"

// IsCharacteristic reports whether a variable is one of those that SET TRANSACTION stands for.
func IsCharacteristic(name string) bool {
	return name == "transaction_isolation" || name == "tx_isolation" || name == "transaction_read_only" || name == "tx_read_only"
}

// set parses what follows SET.
func (g *grammar) set() *sqlparser.Set {
	set := &sqlparser.Set{}
	for more := true; more; more = g.take(",") {
		scope := sqlparser.SetScope_None
		if !g.atAssignment() {
			scope, _ = takePhrase(g, scopes)
		}
		switch {
		case g.atAssignment():
			set.Exprs = append(set.Exprs, g.setVariable(scope))
		case len(set.Exprs) == 0 && !g.ahead(-1).Is("persist", "persist_only") && g.take("transaction"):
			set.Exprs = separated(g, func() *sqlparser.SetVarExpr { return g.transactionCharacteristic(scope) })
		case scope == sqlparser.SetScope_None && g.peek().Is("names", "charset", "character", "char"):
			set.Exprs = append(set.Exprs, g.setEncoding()...)
		default:
			g.identifier()
			g.fail()
		}
	}
	return set
}

// atAssignment tells SET global = 1, in which the word is a name, from SET GLOBAL x = 1.
func (g *grammar) atAssignment() bool { return g.ahead(1).Is("=", ":=", ".") }

func (g *grammar) transactionCharacteristic(scope sqlparser.SetScope) *sqlparser.SetVarExpr {
	words := g.expect(sqlparser.TxReadOnly, sqlparser.TxReadWrite, sqlparser.IsolationLevelSerializable,
		sqlparser.IsolationLevelRepeatableRead, sqlparser.IsolationLevelReadCommitted, sqlparser.IsolationLevelReadUncommitted)
	return &sqlparser.SetVarExpr{Scope: scope, Name: sqlparser.NewColName(sqlparser.TransactionStr), Expr: g.constant(sqlparser.StrVal, words)}
}

func (g *grammar) setVariable(scope sqlparser.SetScope) *sqlparser.SetVarExpr {
	name, ownScope, said, err := sqlparser.VarScopeForColName(g.setTarget())
	g.failOn(err)
	if ownScope != sqlparser.SetScope_None {
		g.require(scope == sqlparser.SetScope_None)
		scope = ownScope
	}
	if ownScope == sqlparser.SetScope_Session && said == "" && IsCharacteristic(name.Name.Lowered()) {
		scope = NextTransaction
	}
	g.expect("=", ":=")
	set := &sqlparser.SetVarExpr{Scope: scope, Name: name}
	if g.atBareSetting(name.Name.Lowered()) {
		set.Expr = g.constant(sqlparser.StrVal, g.advance().Text)
	} else {
		set.Expr = g.expr()
	}
	return set
}

// setTarget refuses a system variable with an empty name, at which VarScopeForColName would panic.
func (g *grammar) setTarget() *sqlparser.ColName {
	target := g.columnName()
	name := target.Name.String()
	if strings.HasPrefix(target.Qualifier.Name.String()+name, "@@") {
		g.require(name != "" && name != "@@" && !strings.HasSuffix(name, "."))
	}
	return target
}

// atBareSetting reports whether the whole value is ON or OFF, or is BINARY for a character set or a collation, as in a dump.
func (g *grammar) atBareSetting(variable string) bool {
	if !g.endsAt(g.next+1) && !g.ahead(1).Is(",") {
		return false
	}
	return g.peek().Is("on", "off") || g.sees("binary") && (strings.Contains(variable, "character_set_") || strings.Contains(variable, "collation_"))
}

// setEncoding parses SET NAMES and SET CHARACTER SET. The COLLATE of the first is a further assignment.
func (g *grammar) setEncoding() sqlparser.SetVarExprs {
	set, charset := &sqlparser.SetVarExpr{Scope: sqlparser.SetScope_Session, Name: sqlparser.NewColName("charset"), Expr: &sqlparser.Default{}}, "default"
	isNames := g.expect("names", "charset", "character set", "char set") == "names"
	if isNames {
		set.Name = sqlparser.NewColName("names")
	}
	if !g.take("default") {
		charset = g.encodingName()
		set.Expr = g.constant(sqlparser.StrVal, charset)
	}
	if !g.take("collate") {
		return sqlparser.SetVarExprs{set}
	}
	collation, err := sql.ParseCollation("", strings.ToLower(g.encodingName()), false)
	if !isNames {
		return sqlparser.SetVarExprs{set}
	} else if err != nil {
		sqlerr.Abort(err)
	} else if named, _ := sql.ParseCharacterSet(strings.ToLower(charset)); named != collation.CharacterSet() {
		sqlerr.Abort(sql.ErrCollationInvalidForCharSet.New(collation.Name(), charset))
	}
	return sqlparser.SetVarExprs{set, {Name: sqlparser.NewColName("collation_connection"), Expr: g.constant(sqlparser.StrVal, collation.Name())}}
}
