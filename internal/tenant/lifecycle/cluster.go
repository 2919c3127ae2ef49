package lifecycle

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/backup"
	"github.com/varvedb/varve/internal/tenant/system"
)

// Cluster is what another cluster had at one time, but for the contents of its databases.
type Cluster struct {
	backup.Roster
	// Own has the settings of each of its databases.
	Own map[base.DatabaseID]system.Settings `json:"own"`
	// Lacks has a sentence for each thing that has been left out, or may be wrong.
	Lacks []string `json:"lacks"`
}

func (s *Manager) clusterOf(state *system.State) Cluster {
	return Cluster{Roster: s.Roster(state), Own: state.AllSettings()}
}

// FindCluster reads a backup of a whole cluster, or a replicated bucket. The request names no database.
func (s *Manager) FindCluster(ctx context.Context, r RecoveryRequest) (c Cluster, _ error) {
	store, err := s.Env.Stores.At(ctx, r.URL)
	if err != nil {
		return c, err
	}
	err = store.WhileAnswering(ctx, func(ctx context.Context) error {
		look, err := look(ctx, store, r)
		if err != nil {
			return err
		}
		m, err := store.Last(ctx, base.SystemDatabase, look)
		switch {
		case err != nil:
			return adviseReadOnly(r, err)
		case m.Latest != nil && r.At > m.Periods.Until():
			c, err = s.latestCluster(ctx, store, m, r, look)
		case m.Latest != nil && r.At >= m.Periods[0].From:
			c, err = s.backedUpCluster(ctx, store, m, r.At, look)
		default:
			c, err = s.sampledCluster(ctx, store, m, r)
		}
		return err
	})
	return c, err
}

// latestCluster is for a time after the end of the system database's backup. Later runs may have gone on without that.
func (s *Manager) latestCluster(ctx context.Context, store *backup.Store, m *backup.Manifest, r RecoveryRequest, look backup.Look) (Cluster, error) {
	stopgap, unread := store.EndsWithStopgap(ctx, look)
	if stopgap {
		return s.sampledCluster(ctx, store, m, r)
	} else if unread != nil && !base.IsCorruption(unread) {
		return Cluster{}, unread
	}
	c, err := s.backedUpCluster(ctx, store, m, r.At, look)
	if unread != nil {
		c.Lacks = append(c.Lacks, fmt.Sprintf("the names and accounts are those of %v, and later runs may have had others: %v", m.Periods.Until(), unread))
	}
	return c, err
}

func (s *Manager) backedUpCluster(ctx context.Context, store *backup.Store, m *backup.Manifest, at base.Timestamp, look backup.Look) (Cluster, error) {
	if err := CheckRecoverable(s.System.Last(), m.Format); err != nil {
		return Cluster{}, err
	}
	state, err := readBackedUpSystem(ctx, store, m, at)
	if err != nil {
		return Cluster{}, err
	}
	c := s.clusterOf(state)
	if at != backup.End {
		return c, nil
	}
	parts := make([]Cluster, len(c.Databases))
	var group errgroup.Group
	group.SetLimit(parallelBackups)
	for i, d := range c.Databases {
		group.Go(func() error { return lastRun{store, look, state, m.Periods.Until()}.choose(ctx, d, &parts[i]) })
	}
	err = group.Wait()
	c.Databases = nil
	for _, part := range parts {
		c.Databases, c.Lacks = append(c.Databases, part.Databases...), append(c.Lacks, part.Lacks...)
	}
	return c, err
}

// parallelBackups is how many databases' backups are looked up at once.
const parallelBackups = 64

// lastRun has the last names that were backed up. Each database's own backup may end before those, or after.
type lastRun struct {
	store *backup.Store
	look  backup.Look
	state *system.State
	until base.Timestamp // of the state
}

// choose gives a name only a state that it has had, since its grants covered no other. If its holder has had no round under
// the name, one that this has replaced stands in. One that was dropped before the name was taken again may be another tenant's.
func (l lastRun) choose(ctx context.Context, d backup.Entry, into *Cluster) error {
	holders := l.state.Holders(d.Name)
	for i := len(holders) - 1; i == len(holders)-1 || i >= 0 && l.state.WasReplaced(holders[i]); i-- {
		id := holders[i].ID
		m, err := l.store.Last(ctx, id, l.look)
		if base.IsCorruption(err) {
			into.Lacks = append(into.Lacks, leftOutAsCorrupt(d, err))
			return nil
		} else if err != nil {
			return err
		}
		switch until := m.Periods.Until(); {
		case until >= l.until && m.Name != d.Name:
			into.Lacks = append(into.Lacks, fmt.Sprintf("the names and accounts are those of %v; %s has since been renamed %s, and was left out: give that time, or recover %[3]s alone", l.until, d.Name, m.Name))
			return l.noticeSuccessor(ctx, d, into)
		case until >= l.until || m.Name == d.Name && (i == 0 || until >= holders[i-1].Succeeded):
			into.Databases = append(into.Databases, backup.Entry{Name: d.Name, ID: id})
			if id != d.ID {
				into.Lacks = append(into.Lacks, backup.Outdated(d.Name, id))
			}
			return l.noticeSuccessor(ctx, d, into)
		case m.Latest != nil && id == d.ID:
			l.keepEarlierName(d, m.Name, into)
		}
	}
	into.Lacks = append(into.Lacks, fmt.Sprintf("the last database to be called %s is lost, since no round of it, %v, had ended under that name", d.Name, d.ID))
	return nil
}

func leftOutAsCorrupt(d backup.Entry, damage error) string {
	return fmt.Sprintf("%s was left out, since its backup is damaged; put the object back, and recover it alone: %v", d.Name, damage)
}

// keepEarlierName recovers a database under the name of its last round, unless another has had that since.
func (l lastRun) keepEarlierName(d backup.Entry, name string, into *Cluster) {
	if holders := l.state.Holders(name); name != d.Name && (len(holders) == 0 || holders[len(holders)-1].ID == d.ID) {
		into.Databases = append(into.Databases, backup.Entry{Name: name, ID: d.ID})
		into.Lacks = append(into.Lacks, fmt.Sprintf("%s is as it was before it was renamed %s", name, d.Name))
	} else {
		into.Lacks = append(into.Lacks, fmt.Sprintf("database %v can be recovered by that ID, as it was when it was called %s", d.ID, name))
	}
}

// noticeSuccessor reports a later holder of a name, which has been backed up alone.
func (l lastRun) noticeSuccessor(ctx context.Context, d backup.Entry, into *Cluster) error {
	found, err := l.store.Find(ctx, d.Name, backup.End, backup.Glance)
	if errors.Is(err, backup.ErrRefused) { // only among backups that are older than the names
		return nil
	} else if base.IsCorruption(err) {
		into.Lacks = append(into.Lacks, fmt.Sprintf("the backup cannot say whether %s has passed to another database since %v: %v", d.Name, l.until, err))
		return nil
	} else if found.Manifest != nil && found.Latest.DB != d.ID && found.Periods.Until() > l.until && found.Naming[d.Name].Until() == backup.End {
		into.Lacks = append(into.Lacks, fmt.Sprintf("the names and accounts are those of %v; %s has since passed to database %v, which varve recover %[2]s gives", l.until, d.Name, found.Latest.DB))
	}
	return err
}
