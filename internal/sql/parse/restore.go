package parse

import (
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// restorer makes one pass over a new syntax tree. It replaces the draft's stand-ins, gives each
// selected expression its own text, refuses a tree that is too deep, and notes what the session must know.
type restorer struct {
	*draft
	statement *Statement
	locks     bool
	err       error

	hintedVerbs []int // the tokens that have hints, until a statement takes them
}

var exprType = reflect.TypeFor[sqlparser.Expr]()

// walk goes by reflection, since sqlparser.Walk skips many clauses and cannot replace a node.
func (r *restorer) walk(v reflect.Value, depth int) {
	if r.err != nil || !v.CanInterface() {
		return
	}
	switch v.Kind() {
	case reflect.Interface:
		if _, isLeaf := v.Interface().(*sqlparser.SQLVal); v.IsNil() || isLeaf {
			return
		} else if depth >= maxTreeDepth {
			r.err = errTooDeep
			return
		}
		hinted := len(r.hintedVerbs)
		r.walk(v.Elem(), depth+1)
		r.attachHints(v, hinted)
		if call, ok := v.Interface().(*sqlparser.FuncExpr); ok && v.Type() == exprType && v.CanSet() {
			v.Set(reflect.ValueOf(r.replaceCall(call)))
		} else if call, ok := v.Interface().(*sqlparser.Call); ok && v.CanSet() {
			v.Set(reflect.ValueOf(r.restoreNested(call)))
		}
	case reflect.Pointer:
		if !v.IsNil() {
			r.walk(v.Elem(), depth+r.visit(v.Interface()))
		}
	case reflect.Slice:
		if _, tables := v.Interface().(sqlparser.TableExprs); tables {
			depth += v.Len() // they become a chain of joins
		}
		for i := 0; i < v.Len() && v.Type().Elem().Kind() != reflect.Uint8; i++ {
			r.walk(v.Index(i), depth)
		}
	case reflect.Struct:
		if v.Type() == reflect.TypeFor[sqlparser.ColumnType]() {
			r.statement.Spatial = r.statement.Spatial || IsSpatialType(v.Interface().(sqlparser.ColumnType).Type)
		}
		for i := range v.NumField() {
			r.walk(v.Field(i), depth)
		}
	}
}

// visit returns how many levels of depth a node counts for, beyond one.
func (r *restorer) visit(node any) (extraDepth int) {
	partitions := 0
	switch node := node.(type) {
	case *sqlparser.Select:
		r.noteHint(&node.Comments)
		r.nameItems(node)
	case *sqlparser.Lock:
		r.restoreLock(node)
	case *sqlparser.FrameBound:
		restoreDistance(node)
	case *sqlparser.BeginEndBlock:
		return maxTreeDepth / 100 // the parser copies what is inside each
	case *sqlparser.DDL:
		if node.SubStatementPositionEnd > 0 {
			r.restoreBody(node)
		}
	case *sqlparser.ProcedureSpec:
		r.restoreParameters(node)
	case *sqlparser.DeclareVariables:
		if t := &node.VarType; t.Collate == binaryStandIn {
			t.Collate, t.BinaryCollate = "", true
		}
	case *sqlparser.AliasedTableExpr:
		partitions = len(node.Partitions)
	case *sqlparser.Update:
		r.noteHint(&node.Comments)
	case *sqlparser.Insert:
		r.noteHint(&node.Comments)
		partitions = len(node.Partitions)
	case *sqlparser.Delete:
		r.noteHint(&node.Comments)
		if len(node.Partitions) == 2 && node.Partitions[0].String() == aliasStandIn && node.Targets == nil {
			node.TableExprs[0].(*sqlparser.AliasedTableExpr).As = sqlparser.NewTableIdent(node.Partitions[1].String())
			node.Partitions = nil
		}
		partitions = len(node.Partitions)
	case *sqlparser.Load:
		partitions = len(node.Partition)
	case *sqlparser.AlterTable:
		partitions = len(node.PartitionSpecs)
	}
	if partitions > 0 { // the statement would act on the whole table
		r.err = sqlerr.Unsupported.New("Tables have no partitions; use WHERE instead")
	}
	return 0
}

func (r *restorer) replaceCall(call *sqlparser.FuncExpr) sqlparser.Expr {
	argument := func(i int) sqlparser.Expr {
		if i < len(call.Exprs) {
			if aliased, ok := call.Exprs[i].(*sqlparser.AliasedExpr); ok {
				return aliased.Expr
			}
		}
		return nil
	}
	name := call.Name.String()
	switch first := argument(0).(type) {
	case nil:
		if name == rollupStandIn {
			return Rollup{&sqlparser.NullVal{}}
		}
	case *sqlparser.Subquery:
		if name == anyStandIn || name == allStandIn {
			return Quantified{first, name == allStandIn}
		}
	case *sqlparser.ColName:
		if name == defaultStandIn && len(call.Exprs) == 1 {
			return DefaultOf{first}
		}
		variable, ok := strings.CutPrefix(strings.TrimPrefix(first.Qualifier.Name.String()+"."+first.Name.String(), "."), "@")
		if name == assignStandIn && ok && !strings.HasPrefix(variable, "@") && argument(1) != nil {
			return Assign{&sqlparser.ParenExpr{Expr: argument(1)}, strings.Trim(variable, "`")}
		}
	case *sqlparser.SQLVal:
		if text, ok := argument(1).(*sqlparser.SQLVal); ok && name == literalStandIn {
			return typedLiteral(string(first.Val), text)
		}
	}
	if strings.HasPrefix(name, "varve:") {
		r.err = sqlerr.Syntax.New("You have an error in your SQL syntax, in an assignment or after ANY or ALL")
	}
	return call
}

func typedLiteral(kind string, text *sqlparser.SQLVal) TypedLiteral {
	to := &sqlparser.ConvertType{Type: strings.Replace(kind, "timestamp", "datetime", 1)}
	if _, fraction, ok := strings.Cut(string(text.Val), "."); ok && kind != "date" {
		to.Length = sqlparser.NewIntVal(fmt.Append(nil, min(span(fraction, isDigit), 6)))
	}
	return TypedLiteral{&sqlparser.ConvertExpr{Name: "cast", Expr: text, Type: to}}
}

func restoreDistance(bound *sqlparser.FrameBound) {
	if interval, ok := bound.Expr.(*sqlparser.IntervalExpr); ok {
		if text, ok := interval.Expr.(*sqlparser.SQLVal); ok && strings.HasPrefix(string(text.Val), numberStandIn) {
			bound.Expr = sqlparser.NewFloatVal(text.Val[len(numberStandIn):])
		}
	}
}

// restoreLock gives FOR SHARE a Type that begins with ForShare.
func (r *restorer) restoreLock(lock *sqlparser.Lock) {
	r.locks = r.locks || lock.Type != ""
	standsIn := len(lock.Tables) > 0 && lock.Tables[0].Name.String() == shareStandIn
	if standsIn {
		lock.Tables = lock.Tables[1:]
	}
	if standsIn {
		lock.Type = strings.Replace(strings.Replace(lock.Type, sqlparser.ForUpdateStr, ForShare, 1), " of "+shareStandIn, "", 1)
	}
}

// restoreBody makes the offsets of a view's query, or a routine's body, those in the statement's own text.
func (r *restorer) restoreBody(ddl *sqlparser.DDL) {
	first := r.endingAt(ddl.SubStatementPositionStart + 1)
	last := len(r.tokens) - 1
	for ddl.ViewSpec != nil && r.at(len(r.tokens)-1).Is("option") && r.at(len(r.tokens)-2).Is("check") && last > 0 && !r.at(last+1).Is("with") {
		last--
	}
	ddl.SubStatementPositionStart, ddl.SubStatementPositionEnd = r.at(first).Start, r.tokens[last].End()
}

// nameItems sets the InputExpression of each selected expression, which names its column. The
// parser's own is cut from the wrong place, and from the draft.
func (r *restorer) nameItems(query *sqlparser.Select) {
	if len(query.Comments) != 1 {
		return
	}
	i, err := strconv.Atoi(strings.Trim(string(query.Comments[0]), "/*"))
	query.Comments = nil
	if err != nil || !r.at(i).Is("select") {
		return
	}
	items := r.selectedItems(i)
	for n, tokens := range items[:min(len(items), len(query.SelectExprs))] {
		extent := Extent{tokens[0].Start, tokens[len(tokens)-1].End()}
		switch item := query.SelectExprs[n].(type) {
		case *sqlparser.AliasedExpr:
			item.InputExpression = r.text[extent.Start:extent.End]
		case *sqlparser.StarExpr:
			if r.statement.Stars != nil {
				r.statement.Stars[item] = extent
			}
		}
	}
}

// selectedItems returns the tokens of each item of the SELECT at i.
func (d *draft) selectedItems(i int) (items [][]Token) {
	for i++; d.at(i).Is("all", "distinct", "distinctrow", "straight_join", "high_priority") || d.at(i).Is(selectOptions...); {
		i++
	}
	for ; ; i++ {
		first := i
		for i < len(d.tokens) && d.tokens[i].clause == inSelectList && !d.tokens[i].Is(",", ")") {
			i = max(i, d.closing(i)) + 1
		}
		if i > first {
			items = append(items, d.tokens[first:i])
		}
		if i == first || !d.at(i).Is(",") {
			return items
		}
	}
}

var selectOptions = []string{"sql_big_result", "sql_small_result", "sql_buffer_result", "sql_cache", "sql_no_cache", "sql_calc_found_rows"}

// IsSpatialType reports whether name is that of a spatial type, and so of its constructor.
func IsSpatialType(name string) bool {
	name = strings.TrimPrefix(strings.ToLower(name), "multi")
	return strings.HasPrefix(name, "geom") || slices.Contains([]string{"point", "linestring", "polygon"}, name)
}
