package mend

import (
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function/json"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/document"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// mendJSONFunction takes over every function that follows a path, or copies or compares
// documents. go-mysql-server's paths are not MySQL's, and its copies lose decimals.
func mendJSONFunction(ctx *sql.Context, name string, e sql.Expression) sql.Expression {
	with := func(eval func(*arguments) any) *call { return &call{e, e.Type(ctx), eval} }
	switch name {
	case "json_type": // of NULL it is NULL, not 'NULL'
		if _, isCast := e.Children()[0].(*expression.Convert); !isCast { // which it looks into
			return with(typeOf)
		}
	case "json_unquote":
		return with(unquote)
	case "json_extract":
		return with(extract)
	case "json_value":
		return with(scalarAt)
	case "json_length", "json_keys":
		return with(describePart)
	case "json_contains":
		return with(contains)
	case "json_overlaps":
		return with(func(a *arguments) any { return document.Overlaps(a.document(0), a.document(1)) })
	case "json_contains_path":
		return lenientCall{with(containsPath)}
	case "json_search":
		return lenientCall{with(search)}
	case "json_merge_patch":
		return lenientCall{with(patch)}
	case "json_merge", "json_merge_preserve":
		return with(merge)
	case "json_remove":
		return with(remove)
	}
	if change, ok := changes[name]; ok {
		return lenientCall{with(apply(change))}
	}
	return nil
}

var changes = map[string]document.Change{
	"json_set": document.Set, "json_insert": document.Insert, "json_replace": document.Replace,
	"json_array_append": document.ArrayAppend, "json_array_insert": document.ArrayInsert,
}

func (a *arguments) name() string {
	return strings.ToLower(a.library.(sql.FunctionExpression).FunctionName())
}

func (a *arguments) document(i int) any {
	doc, err := documentOf(a.ctx, a.values[i], a.name(), i+1)
	a.check(err)
	return doc
}

// documentOf reads the argument at a position of a function.
func documentOf(ctx *sql.Context, v any, function string, position int) (any, error) {
	v = row.KeepIntegers(v)
	doc, err := json.GetJSONFromWrapperOrCoercibleString(ctx, v, function, position)
	if text, ok := v.(string); ok && err != nil {
		err = sql.ErrInvalidJSONText.New(position, function, text)
	}
	return doc, err
}

func (a *arguments) path(i int) document.Path {
	path, err := document.ParsePath(a.text(i))
	a.check(err)
	return path
}

func (a *arguments) singularPath(i int) document.Path {
	path := a.path(i)
	if path.Plural() {
		a.check(sqlerr.PathIsPlural.New("In this situation, path expressions may not contain the * and ** tokens or an array range."))
		return nil
	}
	return path
}

// wantsAll reads the argument that is 'one' or 'all'.
func (a *arguments) wantsAll() bool {
	choice := strings.ToLower(a.text(1))
	if choice != "one" && choice != "all" {
		//lint:ignore ST1005 these are MySQL's words
		a.check(fmt.Errorf("The oneOrAll argument to %s may take these values: 'one' or 'all'", a.name()))
	}
	return choice == "all"
}

// gather returns what was found as one document, or NULL.
func gather(found []any, plural bool) any {
	if len(found) == 0 {
		return nil
	} else if plural {
		return types.JSONDocument{Val: found}
	}
	return types.JSONDocument{Val: found[0]}
}

func extract(a *arguments) any {
	doc, plural := a.document(0), len(a.values) > 2
	var found []any
	for i := 1; i < len(a.values); i++ {
		path := a.path(i)
		found, plural = append(found, path.Values(doc)...), plural || path.Plural()
	}
	return gather(found, plural)
}

// describePart leaves to go-mysql-server what is to be said of the part that a path finds.
func describePart(a *arguments) any {
	if a.name() == "json_keys" {
		a.singularPath(1)
	}
	if a.values[0] = extract(a); a.values[0] == nil || a.err != nil {
		return nil
	}
	a.values[1], a.types[0], a.types[1] = "$", types.JSON, types.LongText
	return a.unmended()
}

// scalarAt is JSON_VALUE. go-mysql-server's leaves a string in its quotes.
func scalarAt(a *arguments) any {
	found := a.path(1).Values(a.document(0))
	if len(found) != 1 || found[0] == nil {
		return nil
	} else if types.IsJSON(a.result) {
		return types.JSONDocument{Val: found[0]}
	}
	text, isText := found[0].(string)
	if !isText {
		var err error
		text, err = types.JSONDocument{Val: found[0]}.JSONString()
		a.check(err)
	}
	v, inRange, err := a.result.Convert(a.ctx, text)
	if err != nil || inRange != sql.InRange {
		return nil
	}
	return v
}

func contains(a *arguments) any {
	target, candidate := []any{a.document(0)}, a.document(1)
	if len(a.values) > 2 {
		target = a.singularPath(2).Values(target[0])
	}
	if len(target) == 0 {
		return nil
	}
	return document.Contains(a.ctx, target[0], candidate)
}

func containsPath(a *arguments) any {
	if a.values[0] == nil || a.values[1] == nil {
		return nil
	}
	doc, all := a.document(0), a.wantsAll()
	for i := 2; i < len(a.values); i++ {
		if a.values[i] == nil {
			return nil
		} else if found := len(a.path(i).Values(doc)) > 0; found != all {
			return found
		}
	}
	return all
}

// search is JSON_SEARCH(document, 'one' or 'all', pattern, escape, path...).
func search(a *arguments) any {
	const escape, firstPath = 3, 4
	for i, v := range a.values {
		if v == nil && i != escape {
			return nil
		}
	}
	root, all, escapeRune := &document.Place{Value: a.document(0)}, a.wantsAll(), '\\'
	if len(a.values) > escape && a.values[escape] != nil && a.text(escape) != "" {
		if escapeRune, _ = utf8.DecodeRuneInString(a.text(escape)); utf8.RuneCountInString(a.text(escape)) > 1 {
			a.check(json.ErrBadEscape)
		}
	}
	collation, _ := sql.GetCoercibility(a.ctx, a.library)
	pattern, err := expression.ConstructLikeMatcher(collation, a.text(2), escapeRune)
	if a.check(err); a.err != nil {
		return nil
	}
	var starts []*document.Place
	for i := firstPath; i < len(a.values); i++ {
		starts = append(starts, a.path(i).Find(root)...)
	}
	if len(a.values) <= firstPath {
		starts = append(starts, root)
	}
	var found []any
	for _, place := range document.Within(starts) {
		if text, ok := place.Value.(string); ok && pattern.Match(text) {
			if found = append(found, string(place.AppendPath(nil))); !all {
				break
			}
		}
	}
	return gather(found, len(found) > 1)
}

func merge(a *arguments) any {
	doc := a.document(0)
	for i := 1; i < len(a.values); i++ {
		doc = document.Merge(doc, a.document(i))
	}
	return types.JSONDocument{Val: doc}
}

// patch is NULL after a NULL, until a patch that is no object replaces everything.
func patch(a *arguments) any {
	var doc any
	known := false
	for i, v := range a.values {
		if v == nil {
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
		return nil
	}
	return types.JSONDocument{Val: doc}
}

func typeOf(a *arguments) any {
	doc := a.document(0)
	if row.IsWholeDouble(doc) {
		return "DOUBLE"
	}
	switch doc.(type) {
	case int, int8, int16, int32, uint8, uint16, uint32: // as JSON_ARRAY leaves them
		return "INTEGER"
	}
	return json.TypeOfJsonValue(doc)
}

// unquote leaves alone what is not in quotes. go-mysql-server's would read its backslashes, or panic.
func unquote(a *arguments) any {
	if _, isDocument := a.values[0].(sql.JSONWrapper); isDocument {
		doc := a.document(0)
		if text, ok := doc.(string); ok {
			return text
		}
		text, err := types.JSONDocument{Val: doc}.JSONString()
		a.check(err)
		return text
	} else if !types.IsText(a.types[0]) {
		return a.unmended()
	}
	text := a.text(0)
	if len(text) < 2 || text[0] != '"' || text[len(text)-1] != '"' {
		return text
	}
	a.values[0] = text
	return a.document(0)
}

func remove(a *arguments) any {
	doc := a.document(0)
	for i := 1; i < len(a.values) && a.err == nil; i++ {
		changed, err := document.Remove(doc, a.singularPath(i))
		a.check(err)
		doc = changed
	}
	return types.JSONDocument{Val: doc}
}

// apply makes a change for each pair of a path and a value.
func apply(change document.Change) func(*arguments) any {
	return func(a *arguments) any {
		if a.values[0] == nil {
			return nil
		}
		doc := a.document(0)
		for i := 1; i+1 < len(a.values) && a.err == nil; i += 2 {
			if a.values[i] == nil {
				return nil
			}
			value, err := asDocument(a.ctx, a.values[i+1])
			a.check(err)
			doc, err = change(doc, a.singularPath(i), value)
			a.check(err)
		}
		return types.JSONDocument{Val: doc}
	}
}
