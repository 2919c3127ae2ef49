package system

import (
	"cmp"
	"slices"
)

// Find returns the database that has a name, or else the last that was dropped
// under it. A database's ID serves as a name that is never ambiguous.
func (s *State) Find(name string) (Database, bool) {
	if d, ok := s.Lookup(name); ok {
		return d, true
	}
	for _, d := range s.Databases {
		if d.Is(name) {
			return d, true
		}
	}
	dropped := s.DroppedAs(name)
	if len(dropped) == 0 {
		return Database{}, false
	}
	return dropped[len(dropped)-1].Database, true
}

// DroppedAs returns the restorable tombstones that have a name or an ID, oldest first.
func (s *State) DroppedAs(name string) []Tombstone {
	found := slices.DeleteFunc(slices.Clone(s.Tombstones), func(t Tombstone) bool { return t.Stage != Dropped || !t.Is(name) })
	slices.SortFunc(found, func(a, b Tombstone) int { return cmp.Compare(a.Dropped, b.Dropped) })
	return found
}
