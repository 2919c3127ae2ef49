package statement

import (
	"maps"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// The parser and the planner recurse over the syntax tree, and Go cannot
// recover from a stack overflow: one long 1+1+1+... would end the process. So
// depth is checked twice, coarsely before the parser and exactly before the
// planner, whose frames are much larger. Short statements cannot be too deep.
const (
	maxTokenDepth = 500_000
	maxTreeDepth  = 10_000
)

var errTooDeep = sqlerr.TooDeep.New("the statement is nested too deeply")

// checkTokenDepth bounds the depth of the tree by counting, at each open level
// of parentheses, the tokens since the last comma, and the set operations, which
// nest across commas.
func checkTokenDepth(text string, options sqlparser.ParserOptions) error {
	if overflowsTokenizer(text) {
		return errTooDeep
	} else if len(text) <= 2*maxTokenDepth {
		return nil
	}
	type level struct{ floor, deepest int }
	var outer []level
	var at level
	var depth int
	for token := range tokens(text, options) {
		depth++
		switch token.kind {
		case '(':
			outer, at = append(outer, at), level{floor: depth}
		case ')':
			if last := len(outer) - 1; last >= 0 {
				depth, at, outer = max(depth, at.deepest), outer[last], outer[:last]
			}
		case ',', ';':
			at.deepest, depth = max(at.deepest, depth), at.floor
		case sqlparser.UNION, sqlparser.INTERSECT, sqlparser.EXCEPT:
			at.floor++
		}
		if depth > maxTokenDepth {
			return errTooDeep
		}
	}
	return nil
}

// tokenBytes is about what a token comes to in a syntax tree and its plan.
const tokenBytes = 160

// TreeBytes estimates the memory that parsing and planning the first statement of
// text takes, beyond a few copies of the text.
func TreeBytes(text string, options sqlparser.ParserOptions) (bytes int64) {
	const worthCounting = 64 << 10
	if len(text) < worthCounting || overflowsTokenizer(text) {
		return int64(min(len(text), worthCounting)) * tokenBytes / 4
	}
	compound := false // it may have semicolons inside
	for token := range tokens(text, options) {
		if compound = compound || token.kind == sqlparser.CREATE || token.kind == sqlparser.ALTER; token.kind == ';' && !compound && bytes > 0 {
			break
		}
		bytes += tokenBytes
	}
	if bytes > maxTokenDepth*tokenBytes && checkTokenDepth(text, options) != nil {
		return 0 // it will never reach the parser
	}
	return bytes
}

// Bytes estimates the memory that keeping a prepared statement takes. s may be nil.
func (s *Statement) Bytes() int64 {
	if s == nil {
		return 0
	}
	return int64(2*len(s.Text) + tokenBytes*s.tokens)
}

// The planner goes over some parts of a statement more than once, and nesting
// multiplies that: forty BETWEENs inside each other would take it years, during
// which nothing could stop it.
const (
	maxRepeats     = 1 << 18
	shortestTangle = 200
)

var errTangled = sqlerr.TooDeep.New("the statement is too complex: its common table expressions, its aliases, or its BETWEEN, NULLIF or EXISTS, use each other too often")

// maxPaddedBytes bounds CAST(x AS BINARY(n)), which allocates n bytes for each row.
const maxPaddedBytes = 65_535

// checkTree also reports whether the statement names a spatial type.
func checkTree(text string, ast sqlparser.Statement) (spatial bool, err error) {
	if ast == nil || len(text) <= 2*maxTreeDepth && isHarmless(strings.ToLower(text)) {
		return false, nil
	}
	m := measure{named: map[string]int{}, aliases: map[string]int{}}
	_, err = m.descend(ast, 0)
	return m.spatial, err
}

// isHarmless spares most short statements the walk.
func isHarmless(text string) bool {
	has := func(word string) bool { return strings.Contains(text, word) }
	tangles := len(text) >= shortestTangle && (has("with") || strings.Count(text, "between")+strings.Count(text, "nullif")+strings.Count(text, "exists") > 4)
	tangles = tangles || len(text) >= shortestTangle/2 && strings.Count(text, "select") > 2
	return !tangles && !has("binary") && !has("partition") && !slices.ContainsFunc(spatialWords, has)
}

var spatialWords = []string{"geom", "point", "linestring", "polygon"}

// IsSpatialType reports whether name is that of a spatial type, and so of its constructor.
func IsSpatialType(name string) bool {
	name = strings.TrimPrefix(strings.ToLower(name), "multi")
	return strings.HasPrefix(name, "geom") || slices.Contains(spatialWords, name)
}

type measure struct {
	named   map[string]int // the weight of each common table expression
	aliases map[string]int // and of each alias so far in the select lists that are open
	repeats int
	spatial bool
}

// descend returns how many nodes the planner will take node for.
func (m *measure) descend(node sqlparser.SQLNode, depth int) (weight int, err error) {
	if tables, ok := node.(sqlparser.TableExprs); ok {
		depth += len(tables) // the planner turns the list into a chain of joins
	}
	if _, block := node.(*sqlparser.BeginEndBlock); block {
		depth += maxTreeDepth / 100 // each copies what is inside it
	}
	if depth > maxTreeDepth {
		return 0, errTooDeep
	} else if err := refusePartitions(node); err != nil {
		return 0, err
	}
	heaviest := 0
	list, _ := node.(sqlparser.SelectExprs)
	defer m.openAliases(list)()
	err = eachChild(reflect.ValueOf(node), func(child sqlparser.SQLNode) error {
		w, err := m.descend(child, depth+1)
		weight, heaviest = weight+w, max(heaviest, w)
		return err
	})
	again := 0
	switch node := node.(type) {
	case *sqlparser.CommonTableExpr:
		name := strings.ToLower(node.As.String())
		m.named[name] = max(m.named[name], weight)
	case *sqlparser.AliasedTableExpr:
		if table, ok := node.Expr.(sqlparser.TableName); ok && len(m.named) > 0 {
			again = m.named[strings.ToLower(table.Name.String())]
		}
	case *sqlparser.AliasedExpr:
		if name := node.As.Lowered(); name != "" {
			m.aliases[name] = max(m.aliases[name], weight)
		}
	case *sqlparser.ColName: // a subquery that names an alias gets a copy of its expression
		if node.Qualifier.IsEmpty() {
			again = m.aliases[node.Name.Lowered()]
		}
	case *sqlparser.ColumnType:
		m.spatial = m.spatial || IsSpatialType(node.Type)
	case *sqlparser.ConvertType:
		if node.Length != nil && strings.EqualFold(node.Type, "binary") {
			if bytes, _ := strconv.ParseFloat(string(node.Length.Val), 64); bytes > maxPaddedBytes {
				return 0, sqlerr.ResultTooLarge.New("A value can be cast to at most BINARY(%d)", maxPaddedBytes)
			}
		}
	case *sqlparser.RangeCond, *sqlparser.ExistsExpr:
		again = heaviest
	case *sqlparser.FuncExpr:
		if node.Name.EqualString("nullif") {
			again = heaviest
		}
	}
	if m.repeats += again; m.repeats > maxRepeats {
		return 0, errTangled
	}
	return 1 + weight + again, err
}

// openAliases returns what forgets the aliases of a select list, once that has been measured.
func (m *measure) openAliases(list sqlparser.SelectExprs) (closeAliases func()) {
	var outer map[string]int
	for _, e := range list {
		if aliased, ok := e.(*sqlparser.AliasedExpr); ok && !aliased.As.IsEmpty() {
			if outer == nil {
				outer = map[string]int{}
			}
			outer[aliased.As.Lowered()] = m.aliases[aliased.As.Lowered()]
		}
	}
	return func() { maps.Copy(m.aliases, outer) }
}

// eachChild visits the nodes directly below v, a WITH first. sqlparser.Walk
// would miss many: those of an EXPLAIN, VALUES, a default or a stored program.
func eachChild(v reflect.Value, visit func(sqlparser.SQLNode) error) (err error) {
	child := func(v reflect.Value) {
		if kind := v.Kind(); err != nil || !v.CanInterface() || (kind == reflect.Pointer || kind == reflect.Interface) && v.IsNil() {
			return
		}
		switch node := v.Interface().(type) {
		case *sqlparser.SQLVal:
		case sqlparser.ColumnType: // only a pointer to it is a node
			err = visit(&node)
		case sqlparser.SQLNode:
			err = visit(node)
		default:
			err = eachChild(v, visit)
		}
	}
	switch v.Kind() {
	case reflect.Pointer, reflect.Interface:
		return eachChild(v.Elem(), visit)
	case reflect.Slice:
		for i := 0; i < v.Len() && v.Type().Elem().Kind() != reflect.Uint8; i++ {
			child(v.Index(i))
		}
	case reflect.Struct:
		for _, with := range []bool{true, false} {
			for i := range v.NumField() {
				if field := v.Field(i); (field.Type() == reflect.TypeFor[*sqlparser.With]()) == with {
					child(field)
				}
			}
		}
	}
	return err
}
