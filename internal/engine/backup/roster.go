package backup

import (
	"cmp"
	"context"
	"fmt"
	"reflect"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/version"
)

// Roster is all of a cluster but the contents of its databases. Before version.Release040, each run of a backup
// stored one. From then on the system database is backed up like any other, and only one more Roster is stored.
type Roster struct {
	// Cluster identifies the store that was backed up. A new and empty cluster must not replace the list of a lost one.
	Cluster   string  `json:"cluster"`
	Databases []Entry `json:"databases"`
	// Accounts are as the system database stores them at the cluster version Format.
	Accounts [][]byte        `json:"accounts"`
	Format   version.Cluster `json:"format"`
	// Settings are the statements that set the default retention and the global variables.
	Settings []string `json:"settings"`
	// Stopgap says that it stands in for a backup of the system database, which was corrupt.
	Stopgap bool `json:"stopgap,omitempty"`
}

// Entry is a database of a Roster.
type Entry struct {
	Name string          `json:"name"`
	ID   base.DatabaseID `json:"id"`
}

// RosterLink is a Roster, as it was when the link was written.
type RosterLink struct {
	Link
	Roster
}

// IsSuperseded reports whether the backup of the system database has taken the place of later rosters.
func (r *Roster) IsSuperseded() bool { return r.Format >= version.Release040 && !r.Stopgap }

func (s *Store) rosters() chain[RosterLink, *RosterLink] {
	return chain[RosterLink, *RosterLink]{s, "roster/"}
}

func (l *RosterLink) checkCluster(cluster string) error {
	if l.Number > 0 && l.Cluster != cluster {
		return fmt.Errorf("%w: it is of another cluster, so use another URL", ErrRefused)
	}
	return nil
}

// CheckCluster refuses a store that has the backup of another cluster.
func (s *Store) CheckCluster(ctx context.Context, cluster string) error {
	last, err := s.rosters().recent(ctx, 0)
	if err != nil {
		return err
	}
	return last.checkCluster(cluster)
}

// SetRoster records a Roster, unless the last one is the same. Only a stopgap follows one that is superseded.
func (s *Store) SetRoster(ctx context.Context, r Roster) error {
	if err := s.probe(ctx); err != nil {
		return err
	}
	var refusal error
	_, err := s.rosters().update(ctx, func(last *RosterLink) bool {
		refusal = last.checkCluster(r.Cluster)
		changed := (r.Stopgap || !last.IsSuperseded()) && !reflect.DeepEqual(last.Roster, r)
		last.Roster = r
		return changed && refusal == nil
	})
	return cmp.Or(err, refusal)
}

// Rosters returns the last that was recorded by a time, and the next. Each is nil if there is none.
func (s *Store) Rosters(ctx context.Context, at base.Timestamp) (before, after *RosterLink, _ error) {
	last, err := s.rosters().newest(ctx)
	if err == nil {
		before, err = s.rosters().lastWhere(ctx, last, func(l *RosterLink) bool { return l.Written <= at })
	}
	if err == nil && before.Number < last.Number {
		after, err = s.rosters().read(ctx, before.Number+1)
	}
	if err != nil || before.Number == 0 {
		before = nil
	}
	return before, after, err
}

// EndsWithStopgap reports whether the last run could not back up the system database, whose backup is then out of date.
func (s *Store) EndsWithStopgap(ctx context.Context, look Look) (bool, error) {
	last, err := s.rosters().newest(ctx)
	if err == nil && last.IsSuperseded() { // a copy of any other would say that it still held
		last, err = s.rosters().last(ctx, look, func(*RosterLink) {})
	}
	return err == nil && last.Stopgap, err
}
