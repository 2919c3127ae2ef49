package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"reflect"
	"slices"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/version"
)

// holders lists the databases that have been backed up under one name.
type holders struct {
	Link
	Name      string            `json:"name"`
	Databases []base.DatabaseID `json:"databases"`
}

func (s *Store) holders(name string) chain[holders, *holders] {
	return chain[holders, *holders]{s, fmt.Sprintf("name/%.16x/", sha256.Sum256([]byte(name)))}
}

// enterName comes before the first manifest with that name.
func (s *Store) enterName(ctx context.Context, name string, id base.DatabaseID) error {
	_, err := s.holders(name).update(ctx, func(h *holders) bool {
		listed := slices.Contains(h.Databases, id)
		h.Name, h.Databases = name, append(slices.Clip(h.Databases), id)
		return !listed
	})
	return err
}

// Find returns the newest manifest of each backup that has had a name, or else of the one that has it as its ID.
// The last is the one that reaches furthest, of those that have not been renamed since.
func (s *Store) Find(ctx context.Context, name string) (found []*Manifest, _ error) {
	h, err := s.holders(name).newest(ctx)
	if err != nil {
		return nil, err
	}
	if id := new(base.DatabaseID); len(h.Databases) == 0 && id.UnmarshalText([]byte(name)) == nil {
		h.Databases = append(h.Databases, *id)
	}
	for _, id := range h.Databases {
		m, err := s.manifests(id).newest(ctx)
		if err != nil {
			return nil, err
		} else if m.Latest != nil {
			found = append(found, m)
		}
	}
	rank := map[string]int{name: 1}
	slices.SortFunc(found, func(a, b *Manifest) int {
		return cmp.Or(rank[a.Name]-rank[b.Name], cmp.Compare(a.Periods.Until(), b.Periods.Until()))
	})
	return found, nil
}

// Roster is what a backup of a whole cluster has besides the databases.
type Roster struct {
	// Cluster identifies the store that was backed up. A new and empty cluster must not replace the list of a lost one.
	Cluster   string  `json:"cluster"`
	Databases []Entry `json:"databases"`
	// Accounts are as the system database stores them at the cluster version Format.
	Accounts [][]byte        `json:"accounts"`
	Format   version.Cluster `json:"format"`
	// Settings are the statements that set the default retention and the global variables.
	Settings []string `json:"settings"`
}

// Entry is a database of a Roster.
type Entry struct {
	Name string          `json:"name"`
	ID   base.DatabaseID `json:"id"`
}

type rosterLink struct {
	Link
	Roster
}

func (s *Store) rosters() chain[rosterLink, *rosterLink] {
	return chain[rosterLink, *rosterLink]{s, "roster/"}
}

// SetRoster records a Roster, if it is not the last one.
func (s *Store) SetRoster(ctx context.Context, r Roster) error {
	if err := s.probe(ctx); err != nil {
		return err
	}
	var refusal error
	_, err := s.rosters().update(ctx, func(last *rosterLink) bool {
		if last.Number > 0 && last.Cluster != r.Cluster {
			refusal = fmt.Errorf("%w: it is of another cluster, so use another URL", ErrRefused)
		}
		changed := !reflect.DeepEqual(last.Roster, r)
		last.Roster = r
		return changed && refusal == nil
	})
	return cmp.Or(err, refusal)
}

// Roster returns the last one that was recorded by a time, or else the first, or nil if there is none. A database
// that was created shortly before that time is only in the next one, so that one's new names are added.
func (s *Store) Roster(ctx context.Context, at base.Timestamp) (*Roster, error) {
	last, err := s.rosters().newest(ctx)
	if err != nil || last.Number == 0 {
		return nil, err
	}
	then, err := s.rosters().lastWhere(ctx, last, func(l *rosterLink) bool { return l.Number == 1 || l.Written <= at })
	if err != nil || then == last {
		return &last.Roster, err
	}
	next, err := s.rosters().read(ctx, then.Number+1)
	if err != nil {
		return nil, err
	}
	names, ids := map[string]bool{}, map[base.DatabaseID]bool{}
	for _, d := range then.Databases {
		names[d.Name], ids[d.ID] = true, true
	}
	then.Databases = append(then.Databases, slices.DeleteFunc(next.Databases, func(d Entry) bool { return names[d.Name] || ids[d.ID] })...)
	return &then.Roster, nil
}
