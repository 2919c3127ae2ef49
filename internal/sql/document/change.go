package document

import (
	"maps"
	"slices"

	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// Change returns a document with a value put at a path, which must not be Plural.
type Change func(doc any, path Path, value any) (any, error)

// Set is JSON_SET.
func Set(doc any, path Path, value any) (any, error) {
	if len(path.Values(doc)) > 0 {
		return Replace(doc, path, value)
	}
	return Insert(doc, path, value)
}

// Replace is JSON_REPLACE.
func Replace(doc any, path Path, value any) (any, error) {
	return path.rewrite(doc, true, func(any) any { return value }), nil
}

// Insert is JSON_INSERT.
func Insert(doc any, path Path, value any) (any, error) {
	if len(path.Values(doc)) > 0 {
		return doc, nil
	}
	parent, last := path.split()
	return parent.rewrite(doc, true, func(v any) any {
		if last.kind == cell {
			return insertCell(asArray(v), last.from, value)
		} else if object, ok := v.(map[string]any); ok {
			return withMember(object, last.name, value)
		}
		return v
	}), nil
}

// ArrayAppend is JSON_ARRAY_APPEND.
func ArrayAppend(doc any, path Path, value any) (any, error) {
	return path.rewrite(doc, true, func(v any) any { return slices.Concat(asArray(v), []any{value}) }), nil
}

// ArrayInsert is JSON_ARRAY_INSERT.
func ArrayInsert(doc any, path Path, value any) (any, error) {
	if len(path) == 0 || path[len(path)-1].kind != cell {
		return nil, sqlerr.PathNotCell.New("A path expression is not a path to a cell in an array.")
	}
	parent, last := path.split()
	return parent.rewrite(doc, false, func(v any) any {
		if array, ok := v.([]any); ok {
			return insertCell(array, last.from, value)
		}
		return v
	}), nil
}

// Remove is JSON_REMOVE.
func Remove(doc any, path Path) (any, error) {
	if len(path) == 0 {
		return nil, sqlerr.PathIsRoot.New("The path expression '$' is not allowed in this context.")
	}
	parent, last := path.split()
	if holders := parent.Values(doc); len(parent) > 0 && len(holders) == 1 && len(path.Values(doc)) == 1 {
		if _, found := last.step(holders[0], false); !found { // [0] of what is no array is that value itself
			return Remove(doc, parent)
		}
	}
	return parent.rewrite(doc, true, func(v any) any {
		if _, found := last.step(v, false); !found {
			return v
		} else if array, ok := v.([]any); ok {
			i := last.from.in(len(array))
			return slices.Delete(slices.Clone(array), i, i+1)
		}
		object := maps.Clone(v.(map[string]any))
		delete(object, last.name)
		return object
	}), nil
}

// Merge is JSON_MERGE_PRESERVE.
func Merge(a, b any) any {
	left, leftIsObject := a.(map[string]any)
	right, rightIsObject := b.(map[string]any)
	if !leftIsObject || !rightIsObject {
		return append(append([]any{}, asArray(a)...), asArray(b)...)
	}
	merged := map[string]any{}
	maps.Copy(merged, left)
	for name, v := range right {
		if old, both := left[name]; both {
			v = Merge(old, v)
		}
		merged[name] = v
	}
	return merged
}

// Patch is JSON_MERGE_PATCH, which follows RFC 7396.
func Patch(target, patch any) any {
	changes, ok := patch.(map[string]any)
	if !ok {
		return patch
	}
	merged := map[string]any{}
	if object, ok := target.(map[string]any); ok {
		maps.Copy(merged, object)
	}
	for name, change := range changes {
		merged[name] = Patch(merged[name], change)
		if change == nil {
			delete(merged, name)
		}
	}
	return merged
}

func (p Path) split() (parent Path, last leg) { return p[:len(p)-1], p[len(p)-1] }

// rewrite returns doc with f's answer in place of the value at p, if there is one.
func (p Path) rewrite(doc any, wrap bool, f func(any) any) any {
	if len(p) == 0 {
		return f(doc)
	}
	part, found := p[0].step(doc, wrap)
	if !found {
		return doc
	}
	part = p[1:].rewrite(part, wrap, f)
	if p[0].kind == member {
		return withMember(doc.(map[string]any), p[0].name, part)
	} else if array, ok := doc.([]any); ok {
		array = slices.Clone(array)
		array[p[0].from.in(len(array))] = part
		return array
	}
	return part
}

func withMember(object map[string]any, name string, value any) any {
	changed := make(map[string]any, len(object)+1)
	maps.Copy(changed, object)
	changed[name] = value
	return changed
}

func insertCell(array []any, at index, value any) any {
	i := min(max(at.in(len(array)), 0), len(array))
	return slices.Concat(array[:i], []any{value}, array[i:])
}

func asArray(v any) []any {
	if array, ok := v.([]any); ok {
		return array
	}
	return []any{v}
}
