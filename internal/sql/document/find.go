package document

import (
	"bytes"
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"strconv"
)

// Place is a value and where it is in its document.
type Place struct {
	Value any

	parent   *Place
	name     string // if the parent is an object
	position int    // if it is an array
	inner    []Place
}

// Find returns the places that the path leads to, each once. A
// value that is no array is its own first and last cell.
func (p Path) Find(root *Place) []*Place { return p.findFrom([]*Place{root}) }

// WithoutWrapping returns a path that finds cells only in arrays, as those of JSON_KEYS and JSON_SEARCH do.
func (p Path) WithoutWrapping() Path {
	p = slices.Clone(p)
	for i := range p {
		p[i].ofArray = true
	}
	return p
}

func (p Path) findFrom(found []*Place) []*Place {
	mayRepeat := false
	for _, l := range p {
		var next []*Place
		var seen map[*Place]bool
		if mayRepeat = mayRepeat || l.kind == descendants; mayRepeat {
			seen = map[*Place]bool{}
		}
		for _, from := range found {
			l.follow(from, func(to *Place) bool {
				if seen[to] {
					return false
				} else if mayRepeat {
					seen[to] = true
				}
				next = append(next, to)
				return true
			})
		}
		found = next
	}
	return found
}

// Values returns what Find would find. It does not list the members
// of an object to get one of them.
func (p Path) Values(doc any) (values []any) {
	for ; len(p) > 0 && !p[:1].Plural(); p = p[1:] {
		var found bool
		if doc, found = p[0].step(doc, true); !found {
			return nil
		}
	}
	if len(p) == 0 {
		return []any{doc}
	}
	for _, place := range p.Find(&Place{Value: doc}) {
		values = append(values, place.Value)
	}
	return values
}

// FirstMember returns the name of the member with which the path begins, if it begins with one.
func (p Path) FirstMember() (name string, ok bool) {
	if len(p) == 0 {
		return "", false
	}
	return p[0].name, p[0].kind == member
}

// step follows a leg that names one member or one cell.
func (l leg) step(v any, wrap bool) (_ any, found bool) {
	if l.kind == member {
		object, _ := v.(map[string]any)
		v, found = object[l.name]
		return v, found
	}
	array, isArray := v.([]any)
	if !isArray {
		return v, wrap && !l.ofArray && l.from.in(1) == 0
	}
	if i := l.from.in(len(array)); i >= 0 && i < len(array) {
		return array[i], true
	}
	return nil, false
}

// follow calls add, which reports whether a place is new, for each that l leads to.
func (l leg) follow(from *Place, add func(*Place) bool) {
	_, isObject := from.Value.(map[string]any)
	_, isArray := from.Value.([]any)
	numbered := l.kind == cell || l.kind == cellRange
	switch {
	case l.kind == descendants:
		if add(from) {
			for i := range from.parts() {
				l.follow(&from.inner[i], add)
			}
		}
	case numbered && !isArray:
		if !l.ofArray && l.from.in(1) <= 0 && l.to.in(1) >= 0 {
			add(from)
		}
	case numbered:
		length := len(from.parts())
		for i := max(l.from.in(length), 0); i <= min(l.to.in(length), length-1); i++ {
			add(&from.inner[i])
		}
	case isArray && l.kind == allCells, isObject && l.kind != allCells:
		for i, part := range from.parts() {
			if l.kind != member || part.name == l.name {
				add(&from.inner[i])
			}
		}
	}
}

// parts returns the same places each time, so that an address identifies one.
func (p *Place) parts() []Place {
	if p.inner != nil {
		return p.inner
	}
	switch v := p.Value.(type) {
	case []any:
		p.inner = make([]Place, len(v))
		for i, element := range v {
			p.inner[i] = Place{Value: element, parent: p, position: i}
		}
	case map[string]any:
		shorterFirst := func(a, b string) int { return cmp.Or(len(a)-len(b), cmp.Compare(a, b)) }
		for _, name := range slices.SortedFunc(maps.Keys(v), shorterFirst) {
			p.inner = append(p.inner, Place{Value: v[name], parent: p, name: name})
		}
	}
	return p.inner
}

// Within returns the places and all that they hold, each once.
func Within(places []*Place) []*Place { return Path{{kind: descendants}}.findFrom(places) }

// AppendPath appends the path that leads to p alone.
func (p *Place) AppendPath(dst []byte) []byte {
	if p.parent == nil {
		return append(dst, '$')
	}
	dst = p.parent.AppendPath(dst)
	if _, isArray := p.parent.Value.([]any); isArray {
		return append(strconv.AppendInt(append(dst, '['), int64(p.position), 10), ']')
	} else if isIdentifier(p.name) {
		return append(append(dst, '.'), p.name...)
	}
	quoted := bytes.NewBuffer(append(dst, '.'))
	encoder := json.NewEncoder(quoted)
	encoder.SetEscapeHTML(false)
	encoder.Encode(p.name) // a string cannot fail
	return bytes.TrimSuffix(quoted.Bytes(), []byte("\n"))
}
