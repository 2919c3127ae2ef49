package system

import (
	"cmp"
	"slices"

	"github.com/varvedb/varve/internal/base"
)

// Find returns the database that has a name, or else its last holder, if that was dropped
// under it, in that very spelling. A database's ID serves as a name that is never ambiguous, so it comes first.
func (s *State) Find(name string) (Database, bool) {
	if d, ok := s.WithID(name); ok {
		return d, true
	}
	if d, ok := s.Lookup(name); ok && d.Name == name {
		return d, true
	}
	for _, f := range slices.Backward(s.formersOf(name)) {
		if f.Name == name {
			t, _ := s.Tombstone(f.ID)
			return f.Database, s.IsDropped(f.ID) && t.Name == name
		}
	}
	return Database{}, false
}

// LastDropped returns the database with an ID, or else the last that was dropped under a name in that very spelling,
// if it can be brought back. An earlier one never stands in for one that has expired: it may be another tenant's.
func (s *State) LastDropped(name string) (Tombstone, bool) {
	if d, isID := s.WithID(name); isID {
		t, _ := s.Tombstone(d.ID)
		return t, s.IsDropped(d.ID)
	}
	for _, f := range slices.Backward(s.formersOf(name)) {
		_, named := s.Named(f.ID)
		if t, buried := s.Tombstone(f.ID); f.Name == name && !named && (!buried || t.Name == name) {
			return t, s.IsDropped(f.ID)
		}
	}
	return Tombstone{}, false
}

// WithID returns the database, named or restorable, whose ID has the given text. It never goes by names.
func (s *State) WithID(text string) (Database, bool) {
	var id base.DatabaseID
	if id.UnmarshalText([]byte(text)) != nil || id.String() != text {
		return Database{}, false
	}
	if d, ok := s.Named(id); ok || !s.IsDropped(id) {
		return d, ok
	}
	t, _ := s.Tombstone(id)
	return t.Database, true
}

// IsDropped reports whether a database has been dropped, and can still be restored.
func (s *State) IsDropped(id base.DatabaseID) bool {
	t, ok := s.Tombstone(id)
	return ok && t.Stage == Dropped
}

// IsNameless reports whether a database has lost its name, or has never had one. An unfinished copy is about to get one, and does not count.
func (s *State) IsNameless(id base.DatabaseID) bool {
	_, named := s.Named(id)
	t, _ := s.Tombstone(id)
	return !named && id != base.SystemDatabase && t.Stage != Unfinished
}

// Taken reports whether a name already stands for a database, as its name or as its ID.
func (s *State) Taken(name string) bool {
	_, named := s.Lookup(name)
	_, identified := s.WithID(Fold(name))
	return named || identified
}

// DroppedAs returns the restorable tombstone that has an ID, or else those that have a name, oldest first.
func (s *State) DroppedAs(name string) []Tombstone {
	found := withPrefix(&s.tombstones.index, namePart(name))
	if d, isID := s.WithID(name); isID {
		found = withPrefix(&s.tombstones.rows, idPart(d.ID))
	}
	found = slices.DeleteFunc(found, func(t Tombstone) bool { return t.Stage != Dropped || !t.Is(name) })
	slices.SortFunc(found, func(a, b Tombstone) int { return cmp.Compare(a.Dropped, b.Dropped) })
	return found
}

// Among returns the databases that have some names, each once, or all if the list is nil.
func (s *State) Among(names []string) (found []Database) {
	if names == nil {
		return s.Databases()
	}
	listed := map[Database]bool{}
	for _, name := range names {
		if d, ok := s.Lookup(name); ok && !listed[d] {
			found, listed[d] = append(found, d), true
		}
	}
	return found
}
