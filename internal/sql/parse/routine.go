package parse

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/tenant/system"
)

// Views, triggers and procedures are stored as the statements that made them. This file has
// what those statements need beyond the library's grammar, and the means to edit their text.

const nestedStandIn = "varve:nested"

// Header is what the tree of a CREATE VIEW, TRIGGER or PROCEDURE leaves out.
type Header struct {
	Object          Object
	User, Host      string // the DEFINER; both are empty for the current user
	Definer         Extent // the whole clause
	IfNotExists     Extent
	Name            Extent // with its database
	Characteristics Extent // of a procedure; empty, and where they would be, if it has none
	parameters      Extent // of a procedure, without their parentheses
	body            int    // the token at which the body of a trigger or a procedure begins
}

// Header reads the start of a statement that makes a view, a trigger or a procedure.
func (s *Statement) Header() Header { return (&draft{tokens: s.Tokens}).header() }

func (d *draft) header() (h Header) {
	g := &grammar{draft: d}
	if g.takeOne("create or replace", "create", "alter") == "" {
		return h
	}
	if g.take("algorithm =") {
		g.next++
	}
	if first := g.next; g.take("definer =") {
		if !g.take("current_user ( )") && !g.take("current_user") {
			h.User, h.Host = g.peek().Value(), "%"
			g.next++
			if g.peek().Kind == AtName {
				h.Host = strings.Trim(g.peek().Text[1:], "'\"`")
				g.next++
			}
		}
		h.Definer = Extent{d.at(first).Start, d.at(g.next - 1).End()}
	}
	g.takeOne("sql security definer", "sql security invoker")
	h.Object = Object(g.takeOne("view", "trigger", "procedure"))
	if first := g.next; g.take("if not exists") {
		h.IfNotExists = Extent{d.at(first).Start, d.at(g.next - 1).End()}
	}
	h.Name.Start = g.peek().Start
	if g.at(g.next + 1).Is(".") {
		g.next += 2
	}
	h.Name.End = g.peek().End()
	for h.Object == TriggerObject && g.next < len(d.tokens) && !g.take("for each row") {
		g.next++
	}
	if g.takeOne("follows", "precedes") != "" {
		g.next++
	}
	if h.Object == ProcedureObject && g.closing(g.next+1) > 0 {
		h.parameters = Extent{g.at(g.next + 1).End(), g.at(g.closing(g.next + 1)).Start}
		g.next = g.closing(g.next+1) + 1
		h.Characteristics.Start = g.at(g.next - 1).End()
		g.skipCharacteristics()
		h.Characteristics.End = g.at(g.next - 1).End()
	}
	h.body = g.next
	return h
}

func (g *grammar) skipCharacteristics() {
	for {
		if g.take("comment") {
			g.next++
		} else if g.takeOne("language sql", "deterministic", "not deterministic", "contains sql", "no sql", "reads sql data",
			"modifies sql data", "sql security definer", "sql security invoker") == "" {
			return
		}
	}
}

// Parts are pieces of the text of a CREATE VIEW, TRIGGER or PROCEDURE.
type Parts struct {
	Parameters  string // of a procedure
	Body        string // or a view's query
	CheckOption string // of a view: LOCAL, CASCADED or nothing
}

// Parts takes such a statement apart, for it to be shown.
func (s *Statement) Parts() (p Parts) {
	d, h, end := &draft{tokens: s.Tokens}, s.Header(), len(s.Tokens)
	for d.at(end - 1).Is(";") {
		end--
	}
	if h.Object == ViewObject {
		h.body += slices.IndexFunc(s.Tokens[h.body:], func(t Token) bool { return t.Is("as") }) + 1
		if d.at(end-2).Is("check") && d.at(end-1).Is("option") {
			p.CheckOption = "CASCADED"
			for end -= 3; !d.at(end).Is("with"); end-- {
				p.CheckOption = strings.ToUpper(d.at(end).Text)
			}
		}
	}
	if h.parameters.End > 0 {
		open := slices.IndexFunc(s.Tokens, func(t Token) bool { return t.End() == h.parameters.Start })
		list := commentedText(s.Text, s.Tokens[open:d.closing(open)+1], h.Object)
		p.Parameters = list[1 : len(list)-1]
	}
	if h.Object == ViewObject {
		p.Body = portableText(s.Text, s.Tokens[h.body:end])
	} else if h.body < end {
		p.Body = commentedText(s.Text, s.Tokens[h.body:end], h.Object)
	}
	return p
}

// Enclosed reports whether one pair of parentheses is around all of an expression.
func Enclosed(expression string) bool {
	tokens, err := tokenize(&lexer{text: expression}, nil)
	return err == nil && (&draft{tokens: tokens}).closing(0) == len(tokens)-1 && len(tokens) > 0 &&
		tokens[0].Start == 0 && tokens[len(tokens)-1].End() == len(expression)
}

// respellRoutine hides from the parser what Header reports, and the definitions inside a routine.
func (d *draft) respellRoutine() error {
	h := d.header()
	if h.Object == "" {
		return nil
	}
	for i, t := range d.tokens[:min(h.body, len(d.tokens))] {
		if h.User == "" && h.Definer.has(t) || h.IfNotExists.has(t) {
			d.replace(i, i, "")
		} else if t.Kind == Word && h.Object == TriggerObject && (h.Name.has(t) || i == h.body-1 && !t.Is("row")) {
			d.replace(i, i, backquote(t.Text)) // the parser takes no keyword for a trigger's name
		}
	}
	if h.Object == ViewObject && d.at(0).Is("alter") {
		d.replace(0, 0, "create or replace")
	}
	last := d.endOfStatement(h.body)
	if h.Object == ViewObject || last < h.body {
		return nil
	}
	if err := d.respellParameters(h); err != nil {
		return err
	}
	d.markHints(h.body, last)
	err := d.respellNested(h.body, last)
	if h.Object == TriggerObject && !d.at(h.body).Is("begin", "set", "call", "insert", "replace", "update", "delete") {
		d.wrap(h.body, last, "begin ", " ; end") // the parser takes no other statement by itself
	}
	return err
}

// respellParameters hides the character set and the collation of each of a procedure's parameters, which the parser does not take.
func (d *draft) respellParameters(h Header) (err error) {
	if h.parameters.End == 0 {
		return nil
	}
	defer sqlerr.Catch(&err)
	open := slices.IndexFunc(d.tokens, func(t Token) bool { return t.End() == h.parameters.Start })
	g := &grammar{draft: d, next: open + 1}
	d.encodings = map[int]sqlparser.ColumnType{}
	for position := 0; g.next < d.closing(open); position++ {
		g.takeOne("in", "out", "inout")
		g.next += 2 // its name, and the first word of its type
		for g.next < d.closing(open) && !g.take(",") {
			first, encoding := g.next, d.encodings[position]
			if g.peek().Is("char", "character", "charset", "collate", "binary") && g.typeAttribute(&encoding) {
				d.replace(first, g.next-1, "")
				d.encodings[position] = encoding
			} else {
				g.next = max(g.next, d.closing(g.next)) + 1
			}
		}
	}
	return nil
}

// takeEncoding reads all that a variable's type says of its character set and its collation.
func (g *grammar) takeEncoding(t *sqlparser.ColumnType) (err error) {
	defer sqlerr.Catch(&err)
	for g.peek().Is("char", "character", "charset", "collate", "binary", "ascii", "unicode", "byte") && g.typeAttribute(t) {
	}
	return nil
}

// restoreParameters gives back what respellParameters hid.
func (r *restorer) restoreParameters(spec *sqlparser.ProcedureSpec) {
	for i := range spec.Params {
		if encoding, ok := r.encodings[i]; ok {
			t := &spec.Params[i].Type
			t.Charset, t.Collate, t.BinaryCollate = encoding.Charset, encoding.Collate, encoding.BinaryCollate
		}
	}
}

func (e Extent) has(t Token) bool { return e.Start <= t.Start && t.Start < e.End }

// endOfStatement returns the last token of a statement that may be compound.
func (d *draft) endOfStatement(i int) int {
	for depth, sawCase := 0, false; i < len(d.tokens); i++ {
		t, before := d.tokens[i], d.at(i-1)
		sawCase = sawCase && !t.Is(";") || t.Is("case") // or else END may be a column
		switch {
		case t.Is(";") && depth <= 0:
			return i - 1
		case t.nested || before.Is("end"):
		case t.Is("end") && (d.at(i+1).Is(";", "if", "case", "loop", "while", "repeat") || before.Is(";", "begin") || sawCase):
			depth--
		case t.Is("begin") && !d.at(i+1).Is(";"), t.Is("case", "loop", "while"), t.Is("if", "repeat") && d.opensBlock(i):
			depth++
		}
	}
	return len(d.tokens) - 1
}

// opensBlock tells the statements IF and REPEAT from the functions, and from IF EXISTS in a definition.
func (d *draft) opensBlock(i int) bool {
	for j, last := i+2, d.closing(i+1); j < last; j = max(j, d.closing(j)) + 1 {
		if d.tokens[j].Is(",") && !d.startsQuery(i+1) {
			return false
		}
	}
	return !(d.at(i+1).Is("exists") && !d.at(i+2).Is("(") || d.at(i+2).Is("exists") && !d.at(i+3).Is("("))
}

// respellNested parses each definition and SHOW in a routine as a statement of its own, and shows a CALL in
// its place. It does the same for a statement that begins or ends a transaction with options, which the parser drops.
func (d *draft) respellNested(first, last int) error {
	handlerBody := -1
	for i := first; i <= last; i++ {
		if d.at(i).Is("handler") && d.at(i+1).Is("for") {
			handlerBody = d.afterConditions(i + 2)
		}
		shows := (i == first || d.at(i-1).Is(";", "begin", "then", "else", "do", "loop", "repeat") || i == handlerBody) && (&grammar{draft: d, next: i}).isShow()
		bounds := (&grammar{draft: d, next: i}).isBoundaryWithOptions()
		defines := d.at(i).Is("create", "alter", "drop", "rename") && !d.at(i-1).Is("grant", "revoke", ",") && !d.at(i+1).Is("prepare")
		if !shows && !defines && !bounds {
			continue
		}
		end := i
		for end < last && !d.at(end+1).Is(";") {
			end++
		}
		if object := (&draft{tokens: d.tokens[i : end+1]}).header().Object; object == TriggerObject || object == ProcedureObject {
			return sqlerr.Code{Number: 1303, State: "2F003"}.New("Can't create a %s from within another stored routine", strings.ToUpper(string(object)))
		}
		inner, err := parseOne(d.text[d.at(i).Start:d.at(end).End()], originOf(d.options))
		if err != nil {
			return err
		}
		if inner.Kind == Define || shows || bounds {
			clear(d.shown[i : end+1])
			d.replace(i, end, fmt.Sprintf("call %s(%d)", backquote(nestedStandIn), len(d.nested)))
			d.nested = append(d.nested, inner)
		}
		i = end
	}
	return nil
}

// afterConditions returns the token that follows the list of a handler's conditions, which begins at i.
func (d *draft) afterConditions(i int) int {
	for ; ; i += 2 {
		if d.at(i).Is("sqlstate") && d.at(i+1).Is("value") {
			i += 2
		} else if d.at(i).Is("sqlstate", "not") {
			i++
		}
		if !d.at(i + 1).Is(",") {
			return i + 1
		}
	}
}

// restoreNested returns the definition that a CALL stands for, or else the CALL.
func (r *restorer) restoreNested(call *sqlparser.Call) sqlparser.Statement {
	if call.ProcName.Name.EqualString(nestedStandIn) && len(call.Params) == 1 {
		if n, err := strconv.Atoi(sqlparser.String(call.Params[0])); err == nil && n >= 0 && n < len(r.nested) {
			return &Nested{Inner: r.nested[n]}
		}
	}
	return call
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

// Normalize returns the edits after which the library's own grammar takes the frame of a CREATE
// VIEW, TRIGGER or PROCEDURE, and the statement makes the same thing wherever it is run.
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
	g, h, edits := &grammar{draft: &draft{tokens: s.Tokens}}, s.Header(), Edits{}
	clause := func(c sql.CollationID) string {
		return "CHARACTER SET " + c.CharacterSet().Name() + " COLLATE " + c.Name()
	}
	endsType := func(t Token) bool { return t.Is(",", ")", ";", "default") }
	editType := func() {
		if g.takeOne("char varying", "character varying", "long varchar", "char", "character", "varchar",
			"tinytext", "text", "mediumtext", "longtext", "long", "enum", "set") == "" {
			return
		}
		g.next = max(g.next, g.closing(g.next)+1)
		if t, end := g.peek(), g.at(g.next-1).End(); endsType(t) {
			edits[Extent{end, end}] = " " + clause(collation)
			if t.Kind == Word && t.Start == end {
				edits[Extent{end, end}] += " "
			}
		} else if t.Is("binary") && endsType(g.at(g.next+1)) {
			edits[Extent{t.Start, t.End()}] = clause(collation.CharacterSet().BinaryCollation())
		}
	}
	for i, t := range s.Tokens {
		g.next = i + 1
		if t.End() == h.parameters.Start || h.parameters.has(t) && t.Is(",") {
			g.takeOne("in", "out", "inout")
			g.next++
			editType()
		} else if i >= h.body && t.Is("declare") && !g.at(i-1).Is(".") {
			for g.next++; g.take(","); {
				g.next++
			}
			editType()
		}
	}
	return edits.Apply(s.Text)
}

// Unqualified returns the statement's text without a database's name before those of its tables and
// routines. Only the parser can tell shop.t from shop.id, so it is shown a marker in place of each.
func (s *Statement) Unqualified(database string) (string, error) {
	const marker = "varve_marker_"
	markers, positions, edits := Edits{}, map[string]int{}, Edits{}
	d := &draft{tokens: s.Tokens}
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
	g, edits := &grammar{draft: &draft{tokens: tokens}}, Edits{}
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

// TriggerTable returns the table that a stored trigger is on, even if its text does not parse. It returns "" if there is no telling.
func TriggerTable(text string, options sqlparser.ParserOptions) string {
	var tokens []Token
	l := newLexer(text, options)
	for t, ok := l.next(); ok; t, ok = l.next() { // as far as it can be read
		tokens = append(tokens, t)
	}
	g := &grammar{draft: &draft{tokens: tokens}}
	g.skipToTriggerTable()
	if g.at(g.next + 1).Is(".") {
		g.next += 2
	}
	return g.peek().Value()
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
