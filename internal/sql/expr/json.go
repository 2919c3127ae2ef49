package expr

import (
	"math"
	"strings"
	"unicode/utf8"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/encodings"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/varvedb/varve/internal/sql/document"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/timespan"
	"github.com/varvedb/varve/internal/sql/value"
)

var (
	// toJSON is the Result of a function that makes a document, of which any argument marked x becomes a member.
	toJSON = Result{"JSON", func(d *draft) sql.Type {
		for i, letter := range d.letters {
			if letter == 'x' {
				d.args[i] = Unpadded(ConditionAsBoolean(d.args[i]))
			}
		}
		return types.JSON
	}}
	jsonText = Result{"text", func(*draft) sql.Type { return stringType(sql.Collation_utf8mb4_bin, unbounded) }}

	// toMember makes a document of a value, and toDocument also parses a string.
	toMember   = &Function{Name: "as_json", Eval: func(a *Arguments) value.Value { return row.Document(a.member(0)) }}
	toDocument = &Function{Name: "cast_as_json", Eval: func(a *Arguments) value.Value {
		if _, isText := a.at(0).asString(); isText {
			return row.Document(a.document(0))
		}
		return toMember.Eval(a)
	}}
)

var jsonFunctions = []*Function{
	{"json_array", "[x*", toJSON, TakesNull, nil, jsonArray},
	{"json_object", "[sx**", toJSON, TakesNull, nil, jsonObject},
	{"json_extract", "js*", toJSON, MayBeNull | seeks, nil, extract},
	{"json_value", "j[ss", Result{"text, or the type that it names", settleValue}, MayBeNull | seeks, nil, scalarAt},
	{"json_keys", "j[s", toJSON, MayBeNull | seeks, nil, jsonKeys},
	{"json_length", "j[s", toInt64, MayBeNull | seeks, nil, jsonLength},
	{"json_depth", "j", toInt64, 0, nil, func(a *Arguments) value.Value { return value.Int(levels(a.document(0))) }},
	{"json_type", "j", jsonText, 0, nil, jsonType},
	{"json_valid", "x", toInt64, truthValued, nil, jsonValid},
	{"json_contains", "jj[s", toInt64, truthValued | MayBeNull | seeks, nil, contains},
	{"json_contains_path", "jss*", toInt64, truthValued | TakesNull | MayBeNull, nil, containsPath},
	{"json_overlaps", "jj", toInt64, truthValued, nil, func(a *Arguments) value.Value { return value.Bool(document.Overlaps(a.sought(0), a.sought(1))) }},
	{"json_search", "jss[ss*", Result{"JSON", settleSearch}, TakesNull | MayBeNull, nil, search},
	{"json_set", "jsx**", toJSON, TakesNull | MayBeNull, nil, changing(document.Set)},
	{"json_insert", "jsx**", toJSON, TakesNull | MayBeNull, nil, changing(document.Insert)},
	{"json_replace", "jsx**", toJSON, TakesNull | MayBeNull, nil, changing(document.Replace)},
	{"json_array_append", "jsx**", toJSON, TakesNull | MayBeNull, nil, changing(document.ArrayAppend)},
	{"json_array_insert", "jsx**", toJSON, TakesNull | MayBeNull, nil, changing(document.ArrayInsert)},
	{"json_remove", "js*", toJSON, 0, nil, remove},
	{"json_merge_preserve json_merge", "jj*", toJSON, 0, nil, merge},
	{"json_merge_patch", "jj*", toJSON, TakesNull | MayBeNull, nil, patch},
	{"json_quote", "s", jsonText, 0, nil, jsonQuote},
	{"json_unquote", "s", jsonText, 0, nil, unquote},
	{"json_pretty", "j", jsonText, 0, nil, func(a *Arguments) value.Value { return value.Text(a.print(a.document(0), true)) }},
}

var (
	errInvalidArgument = sqlerr.Code{Number: 3141, State: "22032"}
	errNotADocument    = sqlerr.Code{Number: 3146, State: "22032"}
	errNotAString      = sqlerr.Code{Number: 3064, State: "HY000"}
	errOneOrAll        = sqlerr.Code{Number: 3154, State: "42000"}
)

// document reads an argument as JSON.
func (a *Arguments) document(i int) any {
	if doc, ok := row.DocumentOf(a.values[i]); ok {
		return doc
	}
	text, ok := a.at(i).asString()
	if !ok {
		a.Fail(errNotADocument.New("Invalid data type for JSON data in argument %d to function %s; a JSON string or JSON type is required.", i+1, a.call.name()))
		return nil
	}
	doc, ok, err := parseDocument(a.Env, text)
	a.Fail(err)
	if !ok {
		a.Fail(errInvalidArgument.New("Invalid JSON text in argument %d to function %s: '%.100s'", i+1, a.call.name(), text))
		return nil
	}
	a.keep(row.Document(doc))
	return doc
}

// remember takes the value of e. If that is a column's document in its stored form, it returns one that is parsed at most
// once, however many functions and rows of a join read it. The column keeps its bytes, which an operator knows how to hold.
func (env *Env) remember(e Expr, v value.Value) value.Value {
	column, ok := e.(*Column)
	if !ok || v.Form() != value.FormBytes || column.T.Type() != sqltypes.TypeJSON {
		return v
	}
	last := State[struct{ stored, searchable value.Value }](env, column.ID)
	if !value.Identical(v, last.stored) {
		last.stored, last.searchable = v, row.Searchable(v)
	}
	return last.searchable
}

// takeUnparsed takes the first argument as a scan has left it, if that is unparsed.
func (a *Arguments) takeUnparsed() {
	if column, ok := a.call.args[0].(*Column); ok {
		if v := a.Env.remember(column, a.Env.Columns[column.ID]); row.UnparsedOf(v) != nil {
			a.values = append(a.values, v)
		}
	}
}

// searched reads the first argument of a function that seeks. The result is only for find.
func (a *Arguments) searched() any {
	if stored := row.UnparsedOf(a.values[0]); stored != nil {
		return stored
	}
	return a.document(0)
}

// sought is document for what is looked for in each row. A short text that stays the same is parsed once in an execution.
func (a *Arguments) sought(i int) any {
	const shortBytes = 256
	text, _ := a.at(i).asString()
	if text == "" || len(text) > shortBytes {
		return a.document(i)
	}
	type parsed struct {
		text string
		doc  any
	}
	kept := State[parsed](a.Env, &a.call.args[i])
	if text != kept.text {
		doc := a.document(i)
		if a.err == nil {
			*kept = parsed{text, doc}
		}
	}
	return kept.doc
}

// ConditionAsBoolean makes a condition true or false, and not 1 or 0, in a document. That is settled
// as the call is built, because the optimiser may later put a condition in the place of a column.
func ConditionAsBoolean(e Expr) Expr {
	if !IsCondition(e) {
		return e
	}
	return apply(toBoolean, types.JSON, e).printedAs("%s")
}

var toBoolean = &Function{Name: "as_json_boolean", Eval: func(a *Arguments) value.Value { return row.Document(IsTrue(a.values[0])) }}

// asMember returns e as a document of its own. A string is not parsed.
func asMember(e Expr) Expr { return apply(toMember, types.JSON, ConditionAsBoolean(e)) }

// Upgraded is a session that knows whether a node of release 0.2.0 may yet read what it writes.
type Upgraded interface{ IsUpgraded() bool }

func (a *Arguments) member(i int) any {
	member := a.at(i).member()
	if text, ok := member.(string); ok {
		a.Fail(checkUnicode(text))
	} else if typed, ok := member.(document.Typed); ok && types.IsTimestampType(a.at(i).t) {
		// Release 0.3.0 makes a DATETIME for a table. A table's values must change only as it is confirmed, and not with the cluster's version.
		if session, ok := a.Env.Ctx.Session.(Upgraded); a.Env.Rules != QueryRules && !a.Env.ForSharedIndex || a.Env.Rules == QueryRules && ok && session.IsUpgraded() {
			return document.Typed{Type: document.Timestamp, Value: typed.Value}
		}
	}
	return member
}

// made returns a document that a function has made, unless it is too large or too deep.
func (a *Arguments) made(doc any) value.Value {
	result := row.Document(doc)
	if bytes := ValueBytes(result); bytes >= unaffordable || bytes > MaxValueBytes && printedBytes(doc, 0, false) > MaxValueBytes {
		a.reserve(unaffordable)
	} else if depthOf(doc) > maxDepth {
		a.Fail(errTooDeep)
	} else {
		a.Fail(a.Env.afford(bytes))
	}
	return result
}

func (a *Arguments) print(doc any, pretty bool) string {
	bytes := printedBytes(doc, 0, pretty)
	if !a.reserve(bytes) {
		return ""
	}
	return encodings.BytesToString(appendJSON(make([]byte, 0, bytes), doc, 0, pretty))
}

// path parses an argument. A constant one is parsed once in an execution.
func (a *Arguments) path(i int) document.Path {
	type parsed struct {
		text string
		path document.Path
	}
	kept := State[parsed](a.Env, &a.call.args[i])
	if text := a.Text(i); text != kept.text || text == "" {
		path, err := document.ParsePath(unpinned(text))
		if err != nil {
			a.Fail(err)
			return nil
		}
		*kept = parsed{text, path}
	}
	return kept.path
}

// wantsAll reads the argument that is 'one' or 'all'.
func (a *Arguments) wantsAll() bool {
	all := strings.EqualFold(a.Text(1), "all")
	if !all && !strings.EqualFold(a.Text(1), "one") {
		a.Fail(errOneOrAll.New("The oneOrAll argument to %s may take these values: 'one' or 'all'.", a.call.name()))
	}
	return all
}

// placeFactor is how much more memory a search takes for the places that it visits than their values do.
const placeFactor = 12

// find returns the parts of a document that a path leads to. One with a wildcard may visit them all.
func (a *Arguments) find(doc any, path document.Path) []any {
	if stored, ok := doc.(*row.Unparsed); ok {
		part, rest, found, err := stored.Narrow(a.Env.Ctx, path)
		a.Fail(err)
		if !found {
			return nil
		}
		doc, path = part, rest
	}
	if path.Plural() {
		a.Fail(a.Env.afford(placeFactor * memberBytes(doc)))
	}
	if a.err != nil {
		return nil
	}
	return path.Values(doc)
}

// gather returns what was found as one document, or NULL.
func (a *Arguments) gather(found []any, plural bool) value.Value {
	if len(found) == 0 {
		return value.Null
	} else if plural {
		return a.made(found)
	}
	return row.Document(found[0])
}

func jsonArray(a *Arguments) value.Value {
	array := make([]any, len(a.values))
	for i := range array {
		array[i] = a.member(i)
	}
	return a.made(array)
}

func jsonObject(a *Arguments) value.Value {
	object := make(map[string]any, len(a.values)/2)
	for i := 0; i < len(a.values); i += 2 {
		if a.values[i].IsNull() {
			return a.Fail(errNullKey)
		}
		key := a.Text(i)
		a.Fail(checkUnicode(key))
		object[unpinned(key)] = a.member(i + 1)
	}
	return a.made(object)
}

func extract(a *Arguments) value.Value {
	doc, first := a.searched(), a.path(1)
	found := a.find(doc, first)
	for i := 2; i < len(a.values) && a.proceeds() && a.reserve(cellBytes*int64(len(found))); i++ {
		found = append(found, a.find(doc, a.path(i))...)
	}
	return a.gather(found, len(a.values) > 2 || first.Plural())
}

// part returns the first argument, or what the second leads to in it.
func (a *Arguments) part(path func(int) document.Path) (doc any, ok bool) {
	doc, wanted := a.searched(), document.Path{}
	if len(a.values) > 1 {
		wanted = path(1)
	}
	return row.DocumentOf(a.gather(a.find(doc, wanted), wanted.Plural()))
}

func jsonKeys(a *Arguments) value.Value {
	doc, _ := a.part(func(i int) document.Path { return a.singularPath(i).WithoutWrapping() })
	object, ok := doc.(map[string]any)
	if !ok {
		return value.Null
	}
	keys := make([]any, 0, len(object))
	for _, key := range document.AppendNames(nil, object) {
		keys = append(keys, key)
	}
	return a.made(keys)
}

func jsonLength(a *Arguments) value.Value {
	doc, found := a.part(a.path)
	if array, ok := doc.([]any); ok {
		return value.Int(int64(len(array)))
	} else if object, ok := doc.(map[string]any); ok {
		return value.Int(int64(len(object)))
	} else if found {
		return value.Int(1)
	}
	return value.Null
}

// levels is JSON_DEPTH, in which a scalar and an empty array both count as one.
func levels(doc any) (deepest int64) {
	for part := range parts(doc) {
		deepest = max(deepest, levels(part))
	}
	return deepest + 1
}

// settleValue reads the type of JSON_VALUE from a third argument, which stored definitions may have. For RETURNING, see jsonvalue.go.
func settleValue(d *draft) sql.Type {
	text := stringType(sql.Collation_utf8mb4_0900_bin, 512)
	if d.b.Rules == OldTableRules { // an old table must go on ignoring trailing spaces
		text = stringType(sql.Collation_utf8mb4_bin, 512)
	}
	if len(d.args) < 3 {
		return text
	}
	named := map[string]sql.Type{
		"char": text, "nchar": text, "binary": types.LongBlob, "signed": types.Int64, "unsigned": types.Uint64, "double": types.Float64, "real": types.Float64,
		"float": types.Float32, "decimal": decimalType(10, 0, false), "date": types.Date, "datetime": types.Datetime, "time": timespan.Of(0), "year": types.Year, "json": types.JSON,
	}
	if name, ok := d.b.fold(d.args[2]); ok && named[strings.ToLower(name.text())] != nil {
		return named[strings.ToLower(name.text())]
	}
	d.err = sqlerr.WrongArguments.New("The third argument of JSON_VALUE must name a type")
	return nil
}

func scalarAt(a *Arguments) value.Value {
	doc, path := a.searched(), document.Path{}
	if len(a.values) > 1 {
		path = a.path(1)
	}
	found := a.find(doc, path)
	if len(found) != 1 || found[0] == nil {
		return value.Null
	} else if kindOf(a.call.t) == kindJSON {
		return row.Document(found[0])
	}
	if v, err := Store(a.Env, value.Text(a.unquoted(found[0])), types.LongText, a.call.t); err == nil {
		return v
	}
	return value.Null
}

func (a *Arguments) unquoted(doc any) string {
	if text, ok := document.Scalar(doc).(string); ok {
		return text
	}
	return a.print(doc, false)
}

func jsonType(a *Arguments) value.Value {
	doc := a.document(0)
	switch doc := doc.(type) {
	case nil:
		return value.Text("NULL")
	case bool:
		return value.Text("BOOLEAN")
	case string:
		return value.Text("STRING")
	case []any:
		return value.Text("ARRAY")
	case map[string]any:
		return value.Text("OBJECT")
	case document.Typed:
		return value.Text(doc.Type.String())
	case *apd.Decimal:
		return value.Text("DOUBLE")
	case float64:
		if doc != math.Trunc(doc) || math.Abs(doc) >= 1<<53 {
			return value.Text("DOUBLE")
		}
	}
	if scalarOf(doc).float(nil) > math.MaxUint32 {
		return value.Text(document.Unsigned.String())
	}
	return value.Text("INTEGER")
}

func jsonValid(a *Arguments) value.Value {
	text, isText := a.at(0).asString()
	if k := kindOf(a.at(0).t); k == kindJSON || !isText {
		return value.Bool(k == kindJSON)
	}
	_, ok, err := parseDocument(a.Env, text)
	a.Fail(err)
	return value.Bool(ok)
}

func jsonQuote(a *Arguments) value.Value {
	if !kindOf(a.at(0).t).isString() || !utf8.ValidString(a.Text(0)) {
		return a.Fail(errNotAString.New("Incorrect type for argument 1 in function json_quote."))
	}
	return value.Text(a.print(a.Text(0), false))
}

// unquote leaves alone what is not in quotes.
func unquote(a *Arguments) value.Value {
	if k := kindOf(a.at(0).t); k == kindJSON {
		return value.Text(a.unquoted(a.document(0)))
	} else if !k.isString() || !utf8.ValidString(a.Text(0)) {
		return a.Fail(errNotAString.New("Incorrect type for argument 1 in function json_unquote."))
	} else if text := a.Text(0); len(text) < 2 || text[0] != '"' || text[len(text)-1] != '"' {
		return value.Text(text)
	}
	a.values[0] = value.Text(a.Text(0))
	text, _ := a.document(0).(string)
	return value.Text(text)
}

func (a *Arguments) singularPath(i int) document.Path {
	path := a.path(i)
	if path.Plural() {
		a.Fail(sqlerr.PathIsPlural.New("In this situation, path expressions may not contain the * and ** tokens or an array range."))
		return nil
	}
	return path
}

func merge(a *Arguments) value.Value {
	doc := a.document(0)
	for i := 1; i < len(a.values) && a.proceeds(); i++ {
		doc = document.Merge(doc, a.document(i))
	}
	return a.made(doc)
}

// patch is NULL after a NULL, until a patch that is no object replaces everything.
func patch(a *Arguments) value.Value {
	var doc any
	known := false
	for i, v := range a.values {
		if v.IsNull() || !a.proceeds() {
			known = false
			continue
		}
		next := a.document(i)
		if _, isObject := next.(map[string]any); i == 0 || !isObject {
			doc, known = next, true
		} else {
			doc = document.Patch(doc, next)
		}
	}
	if !known {
		return value.Null
	}
	return a.made(doc)
}

func remove(a *Arguments) value.Value {
	doc := a.document(0)
	for i := 1; i < len(a.values) && a.proceeds(); i++ {
		changed, err := document.Remove(doc, a.singularPath(i))
		a.Fail(err)
		doc = changed
	}
	return a.made(doc)
}

// changing makes a change for each pair of a path and a value.
func changing(change document.Change) func(*Arguments) value.Value {
	return func(a *Arguments) value.Value {
		if a.values[0].IsNull() {
			return value.Null
		}
		doc := a.document(0)
		for i := 1; i+1 < len(a.values) && a.proceeds(); i += 2 {
			if a.values[i].IsNull() {
				return value.Null
			}
			var err error
			doc, err = change(doc, a.singularPath(i), a.member(i+1))
			a.Fail(err)
		}
		return a.made(doc)
	}
}
