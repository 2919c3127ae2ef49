package parse

import (
	"cmp"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/tenant/system"
)

// Views, triggers and procedures are stored as the statements that made them. This file has
// the means to take their text apart and to edit it.

// Header is what the tree of a CREATE VIEW, TRIGGER or PROCEDURE leaves out.
type Header struct {
	Object          Object
	User, Host      string // the DEFINER; both are empty for the current user
	Definer         Extent // the whole clause
	IfNotExists     Extent
	Name            Extent // with its database
	Characteristics Extent // of a procedure or a function, from the end of the token before them

	parameters      Extent   // without their parentheses
	body, afterBody int      // the tokens of a routine's body, or of a view's query
	uncollated      []Extent // the end of each type that has the database's collation, or its BINARY
}

// Header returns that of a statement that makes a view, a trigger or a procedure. For any other it is zero.
func (s *Statement) Header() Header {
	if s.header == nil {
		return Header{}
	}
	return *s.header
}

// Parts are pieces of the text of a CREATE VIEW, TRIGGER or PROCEDURE.
type Parts struct {
	Parameters  string // of a procedure
	Body        string // or a view's query
	CheckOption string // of a view: LOCAL, CASCADED or nothing
}

// Parts takes such a statement apart, for it to be shown.
func (s *Statement) Parts() (p Parts) {
	h := s.Header()
	body := s.Tokens[h.body:h.afterBody]
	if h.Object == ViewObject {
		return Parts{Body: portableText(s.Text, body), CheckOption: strings.ToUpper(string(s.AST.(*sqlparser.DDL).ViewSpec.CheckOption))}
	}
	if h.parameters.End > 0 {
		open := slices.IndexFunc(s.Tokens, func(t Token) bool { return t.End() == h.parameters.Start })
		list := commentedText(s.Text, s.Tokens[open:s.Tokens[open].partner+1], h.Object)
		p.Parameters = list[1 : len(list)-1]
	}
	if len(body) > 0 {
		p.Body = commentedText(s.Text, body, h.Object)
	}
	return p
}

// Enclosed reports whether one pair of parentheses is around all of an expression.
func Enclosed(expression string) bool {
	tokens, err := tokenize(&lexer{text: expression}, nil)
	return err == nil && (&grammar{tokens: tokens}).closing(0) == len(tokens)-1 && len(tokens) > 0 &&
		tokens[0].Start == 0 && tokens[len(tokens)-1].End() == len(expression)
}

// Edits say what is to stand in place of some parts of a statement's text. The parts do not overlap.
type Edits map[Extent]string

// Apply returns the edited text.
func (edits Edits) Apply(text string) string {
	extents := make([]Extent, 0, len(edits))
	for e := range edits {
		extents = append(extents, e)
	}
	slices.SortFunc(extents, func(a, b Extent) int { return cmp.Or(a.Start-b.Start, a.End-b.End) })
	var out strings.Builder
	done := 0
	for _, e := range extents {
		if e.End > 0 && e.Start >= done {
			out.WriteString(text[done:e.Start] + edits[e])
			done = e.End
		}
	}
	return out.String() + text[done:]
}

// Normalize returns the edits after which a CREATE VIEW, TRIGGER or PROCEDURE has the plain form in
// which it is stored, and makes the same thing wherever it is run.
func (s *Statement) Normalize() Edits {
	h, edits := s.Header(), Edits{}
	edits[h.IfNotExists] = ""
	if h.User == "" {
		edits[h.Definer] = ""
	}
	if first := s.Tokens[0]; first.Is("alter") {
		edits[Extent{first.Start, first.End()}] = "CREATE OR REPLACE"
	}
	if spec := s.AST.(*sqlparser.DDL).TriggerSpec; spec != nil {
		if _, isBlock := spec.Body.(*sqlparser.BeginEndBlock); isBlock && !s.Tokens[h.body].Is("begin") {
			start, end := s.Tokens[h.body].Start, s.Tokens[len(s.Tokens)-1].End()
			edits[Extent{start, start}], edits[Extent{end, end}] = "BEGIN ", "; END"
		}
	}
	return edits
}

// DeclaringCollation returns the text of a CREATE TRIGGER or PROCEDURE in which every
// parameter and variable that would take the database's collation names the given one.
func (s *Statement) DeclaringCollation(collation sql.CollationID) string {
	edits := Edits{}
	for _, place := range s.Header().uncollated {
		c, before, after := collation, " ", ""
		if place.Start < place.End {
			c, before = collation.CharacterSet().BinaryCollation(), ""
		} else if place.End < len(s.Text) && isWordByte(s.Text[place.End]) {
			after = " "
		}
		edits[place] = before + "CHARACTER SET " + c.CharacterSet().Name() + " COLLATE " + c.Name() + after
	}
	return edits.Apply(s.Text)
}

// Unqualified returns the statement's text without a database's name before those of its tables and
// routines. Only the parser can tell shop.t from shop.id, so it is shown a marker in place of each.
func (s *Statement) Unqualified(database string) (string, error) {
	const marker = "varve_marker_"
	markers, positions, edits := Edits{}, map[string]int{}, Edits{}
	d := &grammar{tokens: s.Tokens}
	hidden := cteNames(s.AST)
	for i, t := range s.Tokens {
		if t.Kind <= Name && system.SameName(t.Value(), database) && d.at(i+1).Is(".") && !d.at(i-1).Is(".") && !hidden[strings.ToLower(d.at(i+2).Value())] {
			markers[Extent{t.Start, t.End()}] = " " + marker + strconv.Itoa(i)
			positions[marker+strconv.Itoa(i)] = i
		}
	}
	if len(markers) == 0 {
		return s.Text, nil
	}
	marked, err := parseOne(markers.Apply(s.Text), s.origin)
	if err != nil {
		return "", err
	}
	for _, name := range Databases(marked.AST) {
		if i, ok := positions[name]; ok {
			named := d.at(i + 2) // in quotes, since a keyword is a name only after a dot
			edits[Extent{d.at(i).Start, named.End()}] = backquote(named.Value())
		}
	}
	return edits.Apply(s.Text), nil
}

// cteNames lists, in lower case, the names of a tree's common table expressions. One would hide a table of its name.
func cteNames(ast sqlparser.Statement) map[string]bool {
	names := map[string]bool{}
	Inspect(ast, func(node any) {
		if cte, ok := node.(sqlparser.CommonTableExpr); ok {
			names[strings.ToLower(cte.As.String())] = true
		}
	})
	return names
}

// Databases lists the databases that a tree names.
func Databases(ast any) (names []string) {
	Inspect(ast, func(node any) {
		switch node := node.(type) {
		case sqlparser.TableName:
			names = append(names, node.DbQualifier.String())
		case sqlparser.ProcedureName:
			names = append(names, node.Qualifier.String())
		case sqlparser.FuncExpr:
			names = append(names, node.Qualifier.String())
		case sqlparser.TriggerName:
			names = append(names, node.Qualifier.String())
		case ObjectName:
			names = append(names, node.Database)
		}
	})
	return slices.DeleteFunc(names, func(name string) bool { return name == "" })
}

// Inspect calls visit with the value of every struct in a tree. Unlike sqlparser.Walk, it misses no clause.
func Inspect(ast any, visit func(any)) { inspect(reflect.ValueOf(ast), visit) }

func inspect(v reflect.Value, visit func(any)) {
	if !v.IsValid() || !v.CanInterface() {
		return
	}
	switch v.Kind() {
	case reflect.Interface, reflect.Pointer:
		inspect(v.Elem(), visit)
	case reflect.Slice:
		for i := 0; i < v.Len() && v.Type().Elem().Kind() != reflect.Uint8; i++ {
			inspect(v.Index(i), visit)
		}
	case reflect.Struct:
		visit(v.Interface())
		for i := range v.NumField() {
			inspect(v.Field(i), visit)
		}
	}
}

// TriggerOn returns the text of a stored trigger, with the given table in it. It leaves out FOLLOWS and
// PRECEDES, as MySQL does, since the trigger that they name may be dropped.
func TriggerOn(table, text string, options sqlparser.ParserOptions) string {
	tokens, _ := tokenize(newLexer(text, options), nil)
	g, edits := &grammar{tokens: tokens}, Edits{}
	g.skipToTriggerTable()
	first := g.next
	last := g.peek()
	for g.next < len(tokens) && !g.take("for each row") {
		last = g.peek()
		g.next++
	}
	if last.Value() != table {
		edits[Extent{g.at(first).Start, last.End()}] = backquote(table)
	}
	if g.peek().Is("follows", "precedes") {
		edits[Extent{g.peek().Start, g.at(g.next + 2).Start}] = ""
	}
	return edits.Apply(text)
}

// skipToTriggerTable moves past the ON that follows a trigger's event. The trigger's own name may be ON too.
// Earlier builds took that for the keyword, and so stored texts that have no event: in those, it is the first ON.
func (g *grammar) skipToTriggerTable() {
	first := len(g.tokens)
	for i, t := range g.tokens {
		if !t.Is("on") {
			continue
		}
		if g.at(i-2).Is("before", "after") && g.at(i-1).Is("insert", "update", "delete") {
			g.next = i + 1
			return
		}
		first = min(first, i+1)
	}
	g.next = first
}
