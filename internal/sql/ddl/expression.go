package ddl

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/bind"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/sql/value"
	"github.com/varvedb/varve/internal/sql/variable"
	"github.com/varvedb/varve/internal/sql/zone"
)

// use is a place where a table keeps an expression, with MySQL's code for each way in which one can be wrong there.
type use struct {
	what                                                string
	disallowed, stored, autoIncrement, later, dependent int
}

var (
	inDefault   = use{"Default value expression of column", 3769, 3770, 3768, 3767, 3773}
	inGenerated = use{"Expression of generated column", 3102, 3763, 3109, 3107, 3108}
	inIndex     = use{"Expression of functional index", 3758, 3758, 3754, 0, 3837}
	inCheck     = use{"Check constraint", 3814, 3814, 3818, 0, 3959}
)

func (u use) fail(number int, owner, problem string, args ...any) {
	fail(code(number, "HY000").New("%s '%s' %s.", u.what, owner, fmt.Sprintf(problem, args...)))
}

// maxExpressionBytes bounds the literals of an expression, with a byte for each node. Printing copies them at every level.
const maxExpressionBytes = 256 << 10

// sessionFunctions wait, or act on the session. Not even a default may call one, as any account's INSERT would run it.
var sessionFunctions = []string{
	"sleep", "benchmark", "get_lock", "release_lock", "release_all_locks", "is_free_lock", "is_used_lock", "last_insert_id", "row_count", "found_rows",
}

// bind binds an expression as storage will, against the table's new columns and with the stock settings.
func (e *edit) bind(ast sqlparser.Expr) expr.Expr {
	check(e.ctx.Err())
	if e.neutral == nil {
		e.neutral = storage.NeutralContext(e.ctx)
	}
	schema := &plan.Schema{Database: e.db.Name(), Name: e.To.Name}
	for _, c := range e.To.Columns {
		schema.Columns = append(schema.Columns, plan.TableColumn{Name: c.Name, Type: must(c.Type.SQL())})
	}
	return must(bind.TableSyntax(e.neutral, schema, ast, storage.RulesOf(e.queryRules)))
}

// expression checks an expression of the statement, and returns the text to store for it.
func (e *edit) expression(u use, owner string, ast sqlparser.Expr) (string, expr.Expr) {
	size := 0
	parse.Inspect(ast, func(node any) {
		literal, _ := node.(sqlparser.SQLVal)
		size += 1 + len(literal.Val)
		if size > maxExpressionBytes {
			fail(sqlerr.TooLarge.New("%s '%s' is too large", u.what, owner))
		}
		call, isCall := node.(sqlparser.FuncExpr)
		column, isColumn := node.(sqlparser.ColName)
		_, isSubquery := node.(sqlparser.Subquery)
		if isSubquery || isCall && slices.Contains(sessionFunctions, call.Name.Lowered()) || isColumn && isVariable(column) {
			u.fail(u.disallowed, owner, "contains a subquery, a variable or a disallowed function")
		}
		if isCall {
			checkCall(e.db, call)
		}
		if isCall && new(expr.Builder).TraitsOf(call.Name.Lowered(), len(call.Exprs))&expr.ActsAsSession != 0 { // it is spatial, and root may come to run it
			check(e.host.Authorize(e.ctx, catalog.Account{}, plan.Privilege{Type: sql.PrivilegeType_Super}))
		}
	})
	if bind.HasStoredCall(e.ctx, ast) {
		u.fail(u.stored, owner, "contains a function that is not built in")
	}
	bound := e.bind(ast)
	if u != inDefault && !expr.Deterministic(bound) {
		u.fail(u.disallowed, owner, "contains a disallowed function")
	}
	spell := func(named string) string { return e.column(named).Name }
	text := print(ast, spell)
	if named := e.namingCharacterSet(text, bound); named != text {
		text = print(must(bind.ParseExpression(named)), spell)
	}
	text = withPlainStrings(text)
	if again, err := bind.ParseExpression(text); err != nil || print(again, spell) != text {
		refuse("%s '%s' is not supported, as it cannot be stored", u.what, owner)
	}
	if u == inCheck { // the others are checked with their columns
		e.checkReads(u, owner, text, len(e.To.Columns))
	}
	return text, bound
}

// namingCharacterSet has an expression's strings name the connection's character set, as MySQL's do, if that could change its value.
// A dump's tables are left as they are: mysqldump sets only character_set_client for them, and mydumper says SET NAMES binary.
func (e *edit) namingCharacterSet(text string, bound expr.Expr) string {
	charset := e.ctx.GetCollation().CharacterSet()
	client, _ := must(e.ctx.GetSessionVariable(e.ctx, "character_set_client")).(string)
	if own, _ := sql.ParseCharacterSet(client); own != charset || charset == sql.CharacterSet_utf8mb4 || charset == sql.CharacterSet_binary {
		return text
	}
	encode := func(literal string) string { return expr.EncodeIn(charset, literal) }
	if charset == sql.CharacterSet_utf8mb3 { // which may hold more than it should, and must not lose that
		encode = strings.Clone
	}
	if encode(text) == text && !expr.ComparesLiterals(bound) {
		return text
	}
	return parse.InCharacterSet(text, charset.Name(), encode)
}

func isVariable(c sqlparser.ColName) bool {
	return strings.HasPrefix(c.Qualifier.Name.String()+c.Name.String(), "@")
}

// columnsReadBy lists the columns in a stored expression.
func columnsReadBy(text string) (names []string) {
	if strings.Contains(text, "`") {
		parse.Inspect(must(bind.ParseExpression(text)), func(node any) {
			if c, ok := node.(sqlparser.ColName); ok {
				names = append(names, c.Name.String())
			}
		})
	}
	return names
}

// checkReads refuses an expression that reads a column whose value comes after its own.
func (e *edit) checkReads(u use, owner, text string, ordinal int) {
	for _, named := range columnsReadBy(text) {
		i := e.To.ColumnWithID(e.column(named).ID)
		switch c := e.To.Columns[i]; {
		case c.AutoIncrement:
			u.fail(u.autoIncrement, owner, "cannot refer to an auto-increment column")
		case i >= ordinal && (c.Generated != "" || u == inDefault && strings.HasPrefix(c.Default, "(")):
			u.fail(u.later, owner, "cannot refer to column '%s', which is computed and is not defined prior to it", c.Name)
		}
	}
}

// carryExpressions makes the expressions that the table had follow its columns' new names.
func (e *edit) carryExpressions() {
	if e.from.Name == "" {
		return
	}
	// As in MySQL, a check on one column alone is dropped with it.
	e.To.Checks = slices.DeleteFunc(e.To.Checks, func(c catalog.Check) bool {
		read := slices.CompactFunc(columnsReadBy(c.Expression), strings.EqualFold)
		return len(read) == 1 && e.successor(read[0]) == nil
	})
	for i := range e.To.Checks {
		c := &e.To.Checks[i]
		c.Expression = e.carry(inCheck, c.Name, c.Expression, "%s")
	}
	for i := range e.To.Columns {
		c := &e.To.Columns[i]
		c.Default = e.carry(inDefault, c.Name, c.Default, "(%s)")
		c.Generated = e.carry(map[bool]use{false: inGenerated, true: inIndex}[c.ForIndex], c.Name, c.Generated, "(%s)")
	}
}

// carry leaves a text as it is unless a name in it has changed.
func (e *edit) carry(u use, owner, text, format string) string {
	renamed := false
	for _, named := range columnsReadBy(text) {
		now := e.successor(named)
		if now == nil {
			u.fail(u.dependent, owner, "uses column '%s', hence the column cannot be dropped", named)
		}
		renamed = renamed || now.Name != named
	}
	if !renamed {
		return text
	}
	return fmt.Sprintf(format, print(must(bind.ParseExpression(text)), func(named string) string { return e.successor(named).Name }))
}

// declareExpressions gives the columns their new defaults and generation expressions.
func (e *edit) declareExpressions(defaults []*parse.DefaultClause) {
	for i := range e.To.Columns {
		if c := &e.To.Columns[i]; e.declared[c.ID] != nil {
			e.declareColumn(c, e.declared[c.ID])
		}
	}
	for _, clause := range defaults {
		c := e.column(clause.Column)
		e.setDefault(c, clause.Value)
		c.QueryRules = c.QueryRules || e.queryRules && c.Generated == ""
		c.NoDefault = clause.Value == nil && c.Nullable && c.Generated == ""
	}
	if len(e.declared)+len(defaults)+len(e.selected) == 0 {
		return
	}
	for i, c := range e.To.Columns { // any of them may have moved
		if !c.ForIndex {
			e.checkReads(inDefault, c.Name, c.Default, i)
			e.checkReads(inGenerated, c.Name, c.Generated, i)
		}
	}
}

func (e *edit) declareColumn(c *catalog.Column, clause *parse.ColumnClause) {
	if clause.Generated != nil {
		if clause.OnUpdate != nil || c.AutoIncrement {
			fail(errWrongUsage.New("Incorrect usage of ON UPDATE or AUTO_INCREMENT and generated column"))
		}
		text, _ := e.expression(inGenerated, c.Name, clause.Generated)
		c.Generated = "(" + text + ")"
		e.Regenerates = e.Regenerates || e.hasNewExpression(c)
	}
	if clause.OnUpdate != nil {
		c.OnUpdate = currentTime(c, clause.OnUpdate, errInvalidOnUpdate.New("Invalid ON UPDATE clause for '%s' column", c.Name))
	}
	e.setDefault(c, clause.Default)
}

// stampRules gives each new expression of a column its rules. One that the table already had keeps its own,
// even if the statement declares it again, since the table may hold its values.
func (e *edit) stampRules() {
	for i := range e.To.Columns {
		c := &e.To.Columns[i]
		switch old := e.from.ColumnWithID(c.ID); {
		case !c.HasExpression():
			c.QueryRules = false
		case old < 0:
			c.QueryRules = e.queryRules
		case e.declared[c.ID] == nil:
		case c.Generated != "" && !e.hasNewExpression(c):
			c.QueryRules = e.from.Columns[old].QueryRules
		default:
			c.QueryRules = e.queryRules
		}
	}
	for i := 0; i < len(e.To.Checks) && e.from.Name == ""; i++ { // LIKE has copied them
		e.To.Checks[i].QueryRules = e.queryRules
	}
}

// hasNewExpression reports whether the statement, which declares a generated column, redefines one with another expression.
func (e *edit) hasNewExpression(c *catalog.Column) bool {
	old := e.from.ColumnWithID(c.ID)
	return old >= 0 && (c.Generated != e.from.Columns[old].Generated || e.renamesColumns())
}

// renamesColumns reports whether a name may now mean another column than it did.
func (e *edit) renamesColumns() bool {
	return slices.ContainsFunc(e.To.Columns, func(c catalog.Column) bool {
		old := e.from.ColumnNamed(c.Name)
		return old >= 0 && e.from.Columns[old].ID != c.ID
	})
}

// currentTime spells CURRENT_TIMESTAMP, which must have the digits of its column.
func currentTime(c *catalog.Column, call sqlparser.Expr, invalid error) string {
	digits := "0"
	if f, ok := call.(*sqlparser.FuncExpr); ok && len(f.Exprs) > 0 {
		digits = sqlparser.String(f.Exprs)
	}
	if c.Type.Name != "DATETIME" && c.Type.Name != "TIMESTAMP" || digits != strconv.FormatInt(c.Type.Size, 10) {
		fail(invalid)
	}
	return strings.TrimSuffix("CURRENT_TIMESTAMP("+digits+")", "(0)")
}

func (e *edit) setDefault(c *catalog.Column, ast sqlparser.Expr) {
	invalid := errInvalidDefault.New("Invalid default value for '%s'", c.Name)
	ast = e.asSent(c, ast)
	_, isNull := ast.(*sqlparser.NullVal)
	_, isCall := ast.(*sqlparser.FuncExpr)
	_, isExpression := ast.(*sqlparser.ParenExpr)
	switch {
	case ast == nil, isNull && c.AutoIncrement:
		c.Default = ""
	case c.Generated != "" || e.declared[c.ID] != nil && e.declared[c.ID].Generated != nil:
		fail(errWrongUsage.New("Incorrect usage of DEFAULT and generated column"))
	case c.AutoIncrement, isNull && !c.Nullable:
		fail(invalid)
	case isNull:
		c.Default = "NULL"
	case isCall:
		c.Default = currentTime(c, ast, invalid)
	case isExpression:
		text, _ := e.expression(inDefault, c.Name, ast)
		c.Default = "(" + text + ")"
	default:
		c.Default = e.literalDefault(c, ast, invalid)
	}
}

// asSent makes the default of a binary column yield the bytes that a latin1 client sent. A table's expressions are bound in UTF-8.
func (e *edit) asSent(c *catalog.Column, ast sqlparser.Expr) sqlparser.Expr {
	if ast == nil || e.ctx.GetCollation().CharacterSet() != sql.CharacterSet_latin1 || !types.IsBinaryType(must(c.Type.SQL())) || c.Type.Name == "JSON" {
		return ast
	}
	switch ast := ast.(type) {
	case *sqlparser.SQLVal:
		if text := string(ast.Val); ast.Type == sqlparser.StrVal && !variable.IsASCII(text) {
			return sqlparser.NewHexVal(hex.AppendEncode(nil, []byte(variable.EncodeLatin1(text))))
		}
	case *sqlparser.ParenExpr:
		if text, _ := e.expression(inDefault, c.Name, ast); !variable.IsASCII(text) {
			text = print(ast, strings.Clone) // in which the strings that name utf8mb4 still do
			return &sqlparser.ParenExpr{Expr: must(bind.ParseExpression(parse.InCharacterSet(text, "latin1", variable.EncodeLatin1)))}
		}
	}
	return ast
}

// literalDefault returns the text of the value that the column would store for a literal.
func (e *edit) literalDefault(c *catalog.Column, ast sqlparser.Expr, invalid error) string {
	t, env, literal := must(c.Type.SQL()), &expr.Env{Ctx: e.ctx}, e.bind(ast)
	v := must(expr.EvalBoxed(env, literal))
	if text, isText := v.(string); isText && (types.IsTextBlob(t) || types.IsJSON(t) && json.Valid([]byte(text))) {
		return "(" + sqlparser.String(sqlparser.NewStrVal([]byte(text))) + ")" // MariaDB and release 0.1.0 need no parentheses
	} else if _, isBytes := v.([]byte); types.IsTextBlob(t) && !isBytes || types.IsJSON(t) || types.IsGeometry(t) { // release 0.1.0 took bytes, and dumps them
		const message = "BLOB, TEXT, GEOMETRY or JSON column '%s' can't have a default value, unless it is in parentheses"
		e.failUnless(v == "" && !sql.LoadSqlMode(e.ctx).Strict(), errLargeDefault.New(message, c.Name))
		return ""
	}
	v, misfit, err := storage.Convert(env, c, v, literal.Type())
	if misfit != nil || err != nil && !sqlerr.EndsTransaction(err) {
		fail(invalid)
	}
	check(err)
	check(e.db.RequireWholeDates(value.Row{row.Unbox(v)}))
	if instant, ok := v.(time.Time); ok && types.IsTimestampType(t) && zone.Of(e.ctx) != nil && instant.Year() > 0 {
		v = zone.Of(e.ctx).Instant(instant)
	}
	if types.IsBit(t) {
		return fmt.Sprint(v)
	}
	switch text := must(expr.Text(env, row.Unbox(v), t)); {
	case types.IsNumber(t) || types.IsYear(t):
		return text
	case types.IsBinaryType(t) && text != "":
		return fmt.Sprintf("0x%X", text)
	default:
		return quote(text)
	}
}
