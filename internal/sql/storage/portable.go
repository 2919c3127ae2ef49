package storage

import (
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/bind"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/sortkey"
)

// Until an upgrade is finalised, this release and the previous one write to the same tables. If they
// disagreed about an indexed expression, one would leave behind the entries that the other made, and
// queries would miss rows. So they share a table only if all that it keeps is portable: on the allow-list
// here, which TestUpgradeMixesNoAnswers compares with the previous release's program.
//
// The list is of release 0.1.0 against version.OwnPlanner. Review it with each change of expressions.

// A kind is a letter for a class of values that the two releases treat alike.
type kind = string

const (
	kindInteger kind = "i"
	kindDecimal kind = "n"
	kindResult  kind = "r" // a decimal that is computed. If it is zero, the previous release may print a minus sign.
	kindText    kind = "s" // in utf8mb4
	kindBytes   kind = "b"
	kindDate    kind = "d" // DATE or DATETIME
	kindJSON    kind = "j" // a column
	kindPath    kind = "p" // a JSON path that names one value
	kindMember  kind = "m" // what a path finds
	kindNull    kind = "0"
	kindOther   kind = "?" // not portable
)

// A signature has a pattern for the kinds of the operands, in order, and the kind of the result.
type signature struct {
	operands *regexp.Regexp
	result   kind
}

var portableSignatures = func() map[string][]signature {
	byName := make(map[string][]signature)
	for _, row := range [][3]string{
		{"+ - * abs", "i+", kindInteger},
		{"+ - * abs", "[inr]+", kindResult},
		{"div %", "ii", kindInteger},
		{"= != <> < <= > >=", "[inr][inr]|dd", kindInteger},
		{"= != <>", "ss", kindInteger},
		{"and or not", "i+", kindInteger},
		{"isnull", "[inrsbdj]", kindInteger},
		{"length", "[sb]", kindInteger},
		{"char_length crc32", "s", kindInteger},
		{"year month day dayofmonth", "d", kindInteger},
		{"date", "d", kindDate},
		{"lower upper trim ltrim rtrim reverse", "s", kindText},
		{"concat", "[sin]+", kindText},
		{"concat_ws", "s[sin]+", kindText},
		{"left right", "si", kindText},
		{"substring substr", "sii?", kindText},
		{"substring_index", "ssi", kindText},
		{"replace", "sss", kindText},
		{"md5 sha1 hex", "[sb]", kindText},
		{"sha2", "[sb]i", kindText},
		{"unhex", "s", kindBytes},
		{"json_extract ->", "jp", kindMember},
		{"json_unquote", "m", kindText},
		{"->>", "jp", kindText},
		{"ifnull coalesce nullif", "[i0]+", kindInteger},
		{"ifnull coalesce nullif", "[s0]+", kindText},
		{"ifnull coalesce", "[in0]+", kindDecimal},
		{"ifnull coalesce", "[inr0]+", kindResult},
		{"if case", "(i[i0])+[i0]?", kindInteger},
		{"if case", "(i[s0])+[s0]?", kindText},
		{"if case", "(i[in0])+[in0]?", kindDecimal},
		{"if case", "(i[inr0])+[inr0]?", kindResult},
	} {
		for name := range strings.FieldsSeq(row[0]) {
			byName[name] = append(byName[name], signature{regexp.MustCompile("^(" + row[1] + ")$"), row[2]})
		}
	}
	return byName
}()

// storableKinds has, for the kind of a generated column, the kinds that its expression may have.
var storableKinds = map[kind]string{kindInteger: "inr", kindDecimal: "inr", kindText: "sin", kindBytes: "bs", kindDate: "d"}

var plainJSONPath = regexp.MustCompile(`^\$(\.[A-Za-z_]\w*|\."[\w -]+"|\[\d+\])*$`)

// isPortable reports whether the previous release computes all that a table keeps just as this one does.
func isPortable(t *catalog.Table) bool {
	p := portability{table: t, ofColumn: make(map[int]kind)}
	for i, c := range t.Columns {
		if keeps(t, c) && p.column(i) == kindOther {
			return false
		}
	}
	return true
}

// portability works out the kinds of one table's expressions.
type portability struct {
	table    *catalog.Table
	ofColumn map[int]kind // by ordinal
}

func (p portability) column(ordinal int) kind {
	if known, ok := p.ofColumn[ordinal]; ok {
		return known
	}
	c := p.table.Columns[ordinal]
	declared := kindOfType(c.Type)
	if c.Zerofill { // the previous release does not pad its text
		return kindOther
	} else if c.Generated == "" {
		return declared
	} else if t, err := c.Type.SQL(); err != nil || t.Type() == sqltypes.Char { // the previous release keeps its trailing spaces
		return kindOther
	}
	p.ofColumn[ordinal] = kindOther
	ast, err := bind.ParseExpression(c.Generated)
	if err == nil && strings.Contains(storableKinds[declared], p.kindOf(ast)) {
		p.ofColumn[ordinal] = declared
	}
	return p.ofColumn[ordinal]
}

func kindOfType(declared catalog.Type) kind {
	t, err := declared.SQL()
	switch {
	case err != nil || types.IsYear(t) || types.IsBit(t):
	case types.IsInteger(t):
		return kindInteger
	case types.IsDecimal(t):
		return kindDecimal
	case types.IsJSON(t):
		return kindJSON
	case types.IsBinaryType(t):
		return kindBytes
	case types.IsText(t) && strings.HasPrefix(declared.Collation, "utf8mb4_"):
		return kindText
	case types.IsDateType(t) || types.IsDatetimeType(t):
		return kindDate
	}
	return kindOther
}

func (p portability) kindOf(e sqlparser.Expr) kind {
	switch e := e.(type) {
	case *sqlparser.ParenExpr:
		return p.kindOf(e.Expr)
	case *sqlparser.NullVal:
		return kindNull
	case sqlparser.BoolVal:
		return kindInteger
	case *sqlparser.SQLVal:
		return kindOfLiteral(e)
	case *sqlparser.ColName:
		if ordinal := p.table.ColumnNamed(e.Name.String()); ordinal >= 0 {
			return p.column(ordinal)
		}
	}
	name, operands := asCall(e)
	if slices.Contains([]string{"=", "!=", "<>", "nullif"}, name) && len(p.collationsIn(e)) > 1 { // which this release may refuse to compare
		return kindOther
	}
	var kinds strings.Builder
	for _, operand := range operands {
		kinds.WriteString(p.kindOf(operand))
	}
	compares := name == "=" || name == "!=" || name == "<>" || name == "nullif"
	if compares && strings.Contains(kinds.String(), kindText) && !p.comparesByCharacter(operands) {
		return kindOther
	}
	for _, s := range portableSignatures[name] {
		if s.operands.MatchString(kinds.String()) {
			return s.result
		}
	}
	return kindOther
}

// collationsIn returns the collations of the columns that an expression names.
func (p portability) collationsIn(e sqlparser.Expr) map[string]bool {
	found := map[string]bool{}
	sqlparser.Walk(func(node sqlparser.SQLNode) (bool, error) {
		if name, ok := node.(*sqlparser.ColName); ok && name != nil {
			if i := p.table.ColumnNamed(name.Name.String()); i >= 0 && kindOfType(p.table.Columns[i].Type) == kindText {
				found[p.table.Columns[i].Type.Collation] = true
			}
		}
		return true, nil
	}, e)
	return found
}

// comparesByCharacter reports whether one of the operands is a column of text, and every other is a literal or
// such a column too, in collations that give each character one weight. The previous release did that in all.
func (p portability) comparesByCharacter(operands []sqlparser.Expr) (found bool) {
	for _, e := range operands {
		if _, isLiteral := e.(*sqlparser.SQLVal); isLiteral {
			continue
		}
		name, isColumn := e.(*sqlparser.ColName)
		if !isColumn || p.kindOf(e) != kindText {
			return false
		}
		t, err := p.table.Columns[p.table.ColumnNamed(name.Name.String())].Type.SQL()
		if err != nil || sortkey.WholeStrings(t) != nil {
			return false
		}
		found = true
	}
	return found
}

func kindOfLiteral(e *sqlparser.SQLVal) kind {
	switch {
	case e.Type == sqlparser.IntVal && len(e.Val) < len("9223372036854775807"):
		return kindInteger
	case e.Type == sqlparser.FloatVal && !strings.ContainsAny(string(e.Val), "eE"):
		return kindDecimal
	case e.Type == sqlparser.StrVal && plainJSONPath.Match(e.Val) && len(e.Val) > 1:
		return kindPath
	case e.Type == sqlparser.StrVal && !slices.Contains(e.Val, '\\'): // the releases read escapes differently
		return kindText
	}
	return kindOther
}

// asCall returns the name and the operands of an operator or a function, or no name for anything else.
func asCall(e sqlparser.Expr) (name string, operands []sqlparser.Expr) {
	switch e := e.(type) {
	case *sqlparser.BinaryExpr:
		return strings.ToLower(e.Operator), []sqlparser.Expr{e.Left, e.Right}
	case *sqlparser.ComparisonExpr:
		return e.Operator, []sqlparser.Expr{e.Left, e.Right}
	case *sqlparser.AndExpr:
		return "and", []sqlparser.Expr{e.Left, e.Right}
	case *sqlparser.OrExpr:
		return "or", []sqlparser.Expr{e.Left, e.Right}
	case *sqlparser.NotExpr:
		return "not", []sqlparser.Expr{e.Expr}
	case *sqlparser.UnaryExpr:
		return e.Operator, []sqlparser.Expr{e.Expr}
	case *sqlparser.IsExpr:
		if strings.HasSuffix(e.Operator, "null") {
			return "isnull", []sqlparser.Expr{e.Expr}
		}
	case *sqlparser.TrimExpr:
		if pattern, ok := e.Pattern.(*sqlparser.SQLVal); ok && string(pattern.Val) == " " {
			return "trim", []sqlparser.Expr{e.Str}
		}
	case *sqlparser.SubstrExpr:
		if e.Name != nil {
			return "substring", withoutNil(e.Name, e.From, e.To)
		}
	case *sqlparser.CaseExpr:
		for _, when := range e.Whens {
			operands = append(operands, when.Cond, when.Val)
		}
		if e.Expr == nil {
			return "case", withoutNil(append(operands, e.Else)...)
		}
	case *sqlparser.FuncExpr:
		for _, argument := range e.Exprs {
			plain, ok := argument.(*sqlparser.AliasedExpr)
			if !ok {
				return "", nil
			}
			operands = append(operands, plain.Expr)
		}
		return e.Name.Lowered(), operands
	}
	return "", nil
}

func withoutNil(operands ...sqlparser.Expr) []sqlparser.Expr {
	return slices.DeleteFunc(operands, func(e sqlparser.Expr) bool { return e == nil })
}

// Indexes on JSON members are too common to leave off the list, but the two releases write a very large
// or very small number differently. So in a shared table, a row that has one in such a member is refused.

// jsonMembersIn returns the parts of a portable expression that extract a member of a JSON value.
func jsonMembersIn(e sqlparser.Expr) (members []sqlparser.Expr) {
	if inParentheses, ok := e.(*sqlparser.ParenExpr); ok {
		return jsonMembersIn(inParentheses.Expr)
	}
	name, operands := asCall(e)
	if name == "json_extract" || name == "->" || name == "->>" {
		return []sqlparser.Expr{&sqlparser.BinaryExpr{Operator: sqlparser.JSONExtractOp, Left: operands[0], Right: operands[1]}}
	}
	for _, operand := range operands {
		members = append(members, jsonMembersIn(operand)...)
	}
	return members
}

// bindSharedMembers returns, by ordinal, the JSON members that the generated columns of a shared table read.
func (l *layout) bindSharedMembers(ctx *sql.Context) (map[int][]expr.Expr, error) {
	if !l.shared {
		return nil, nil
	}
	byOrdinal := make(map[int][]expr.Expr)
	for _, i := range l.generatedColumns {
		ast, err := bind.ParseExpression(l.def.Columns[i].Generated)
		if err != nil {
			return nil, err
		}
		for _, member := range jsonMembersIn(ast) {
			bound, err := bind.TableSyntax(ctx, l.planned, member)
			if err != nil {
				return nil, err
			}
			byOrdinal[i] = append(byOrdinal[i], bound)
		}
	}
	return byOrdinal, nil
}

// unshared returns a layout that reads every row, whatever numbers its JSON values have.
func (l *layout) unshared() *layout {
	if !l.shared {
		return l
	}
	copied, err := newLayout(l.database, l.def)
	if err != nil {
		panic(err) // it has been made before
	}
	copied.shared = false
	return copied
}

// checkSharedMembers fails if the previous release would write one of members differently.
func (l *layout) checkSharedMembers(env *expr.Env, members []expr.Expr) error {
	for _, member := range members {
		v, err := member.Eval(env)
		if doc, ok := v.(sql.JSONWrapper); ok && err == nil {
			v, err = doc.ToInterface(env.Ctx)
		}
		if err != nil {
			return err
		}
		if needsExponent(v) {
			return errUnsupported("a JSON number that needs an exponent, in a generated column of table %s, until varve upgrade has rebuilt the table", l.def.Name)
		}
	}
	return nil
}

func needsExponent(doc any) bool {
	switch doc := doc.(type) {
	case float64:
		return doc != 0 && (math.Abs(doc) < 1e-15 || math.Abs(doc) >= 1e15)
	case []any:
		return slices.ContainsFunc(doc, needsExponent)
	case map[string]any:
		for _, member := range doc {
			if needsExponent(member) {
				return true
			}
		}
	}
	return false
}
