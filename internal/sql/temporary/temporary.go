// Package temporary keeps a session's temporary tables. They are a part of the session's state, as its variables are: they
// are in memory, they are put back when a statement runs again, and they go with the session's statements to other nodes.
//
// Invariants:
//   - Tables is immutable, and has only committed rows. Those of the open transaction are in a Work.
//   - A rollback undoes changes to rows, but neither makes nor drops a table.
package temporary

import (
	"context"
	"slices"

	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/tenant/system"
)

// Tables is all of one session's. It is nil if there are none.
type Tables struct {
	all   []named
	bytes int64
}

type named struct {
	*storage.Temporary
	alias   string // hides its own name, unless it is empty
	inDoubt bool   // it can only be dropped
}

func (n named) is(database, name string) bool {
	if n.alias != "" {
		return n.alias == name
	}
	return catalog.SameName(n.Stored().Name, name) && system.SameName(n.Database().Name(), database)
}

func of(all []named) *Tables {
	if len(all) == 0 {
		return nil
	}
	s := &Tables{all: all}
	for _, t := range all {
		s.bytes += t.Bytes()
	}
	return s
}

func (s *Tables) list() []named {
	if s == nil {
		return nil
	}
	return s.all
}

func (s *Tables) find(matches func(named) bool) *storage.Temporary {
	if i := slices.IndexFunc(s.list(), matches); i >= 0 {
		return s.all[i].Temporary
	}
	return nil
}

// Find returns the table of a name, or nil.
func (s *Tables) Find(database, name string) *storage.Table {
	if t := s.find(func(n named) bool { return n.is(database, name) }); t != nil {
		return t.Table
	}
	return nil
}

// Bytes estimates the memory that the tables take.
func (s *Tables) Bytes() int64 {
	if s == nil {
		return 0
	}
	return s.bytes
}

// With adds a table. If alias is not empty, only that finds it.
func (s *Tables) With(t *storage.Temporary, alias string) *Tables {
	return of(append(slices.Clip(s.list()), named{Temporary: t, alias: alias}))
}

// Without drops a table.
func (s *Tables) Without(t *storage.Table) *Tables {
	return of(slices.DeleteFunc(slices.Clone(s.list()), func(n named) bool { return n.Database() == t.Database() }))
}

// InDoubt returns the tables as they are after a commit, of unknown outcome, that may have changed them.
func (s *Tables) InDoubt() *Tables {
	all := slices.Clone(s.list())
	for i := range all {
		all[i].inDoubt = true
	}
	return of(all)
}

// GiveWayTo comes before other tables take their place in a session.
func (s *Tables) GiveWayTo(next *Tables) {
	kept := next.list()
	for i, t := range s.list() {
		same := func(n named) bool { return n.ID() == t.ID() }
		if (i >= len(kept) || !same(kept[i])) && !slices.ContainsFunc(kept, same) {
			t.NoteDropped()
		}
	}
}

// Export has an update for every table. Unless the other node has none of them yet, each holds only what has changed.
func (s *Tables) Export(whole bool) (updates []storage.TemporaryUpdate) {
	for _, t := range s.list() {
		update := t.Export(whole)
		update.InDoubt = t.inDoubt
		updates = append(updates, update)
	}
	return updates
}

// Import returns the tables that another node has exported.
func (s *Tables) Import(ctx context.Context, updates []storage.TemporaryUpdate) (_ *Tables, err error) {
	known := map[uint64]named{}
	for _, t := range s.list() {
		known[t.ID()] = t
	}
	all := make([]named, len(updates))
	for i, u := range updates {
		all[i].inDoubt = u.InDoubt || known[u.ID].inDoubt
		if all[i].Temporary, err = u.Apply(ctx, known[u.ID].Temporary); err != nil {
			return nil, err
		}
	}
	return of(all), nil
}
