package expr

import (
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/document"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/value"
)

func contains(a *Arguments) value.Value {
	doc, candidate, path := a.searched(), a.sought(1), document.Path{}
	if len(a.values) > 2 {
		path = a.singularPath(2)
	}
	target := a.find(doc, path)
	if len(target) == 0 {
		return value.Null
	}
	found := document.Contains(a.Env.Ctx, target[0], candidate)
	a.Fail(a.Env.Ctx.Err())
	return value.Bool(found)
}

func containsPath(a *Arguments) value.Value {
	if a.values[0].IsNull() || a.values[1].IsNull() {
		return value.Null
	}
	doc, all := a.document(0), a.wantsAll()
	for i := 2; i < len(a.values) && a.proceeds(); i++ {
		if a.values[i].IsNull() {
			return value.Null
		} else if found := len(a.find(doc, a.path(i))) > 0; found != all {
			return value.Bool(found)
		}
	}
	return value.Bool(all)
}

// settleSearch tells upper from lower case, even in a document that is given as text, unless the pattern has a COLLATE.
func settleSearch(d *draft) sql.Type {
	d.collation = sql.Collation_utf8mb4_bin
	if pattern := d.args[2]; levelOf(pattern) == explicit {
		d.collation = collationOf(pattern.Type())
	}
	return types.JSON
}

// search is JSON_SEARCH(document, 'one' or 'all', pattern, escape, path...).
func search(a *Arguments) value.Value {
	const escape, firstPath = 3, 4
	for i, v := range a.values {
		if v.IsNull() && i != escape {
			return value.Null
		}
	}
	root, all, m := &document.Place{Value: a.document(0)}, a.wantsAll(), newMatcher(a.call.collation, `\`)
	if len(a.values) > escape && !a.values[escape].IsNull() && a.Text(escape) != "" {
		if m.escape = a.Text(escape); utf8.RuneCountInString(m.escape) > 1 {
			return a.Fail(sqlerr.WrongArguments.New("Incorrect arguments to ESCAPE"))
		}
	}
	a.Fail(a.Env.afford(placeFactor * memberBytes(root.Value) * int64(max(len(a.values)-escape, 1))))
	if a.err != nil {
		return value.Null
	}
	var starts []*document.Place
	for i := firstPath; i < len(a.values) && a.proceeds(); i++ {
		starts = append(starts, a.path(i).WithoutWrapping().Find(root)...)
	}
	if len(a.values) <= firstPath {
		starts = append(starts, root)
	}
	var found []any
	var bytes int64
	for _, place := range document.Within(starts) {
		text, ok := place.Value.(string)
		if ok {
			var err error
			ok, err = m.match(a.Env, text, a.Text(2))
			a.Fail(err)
		}
		if ok {
			path := string(place.AppendPath(nil))
			found, bytes = append(found, path), bytes+memberBytes(path)
		}
		if ok && (!all || !a.reserve(bytes)) || a.err != nil {
			break
		}
	}
	return a.gather(found, len(found) > 1)
}
