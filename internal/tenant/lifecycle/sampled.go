package lifecycle

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/backup"
	"github.com/varvedb/varve/internal/tenant/system"
)

// sampledCluster is FindCluster for a backup of release 0.3.0, which has only a roster for each run that found a change.
// It gives what the rosters around a time agree on, but cannot vouch even for that: a run that found no change looks like no run.
// later is the backup of the system database, which is empty, or does not hold the time that is asked for.
func (s *Manager) sampledCluster(ctx context.Context, store *backup.Store, later *backup.Manifest, r RecoveryRequest) (c Cluster, _ error) {
	before, after, err := store.Rosters(ctx, r.At)
	if err == nil && before != nil && after == nil && !r.ReadOnly { // a link that proved it the last would say that it still held
		if err = store.AwaitFresh(ctx); err == nil {
			before, after, err = store.Rosters(ctx, r.At)
		}
	}
	switch {
	case err != nil:
		return c, err
	case later.Latest != nil && (cmp.Or(before, after) == nil || cmp.Or(before, after).IsSuperseded()):
		return s.backedUpCluster(ctx, store, later, r.At, backup.Glance) // which says what it holds
	case before == nil && after == nil:
		return s.replicatedCluster(ctx, store, r)
	case cmp.Or(before, after).IsSuperseded():
		return c, fmt.Errorf("%w: its names and accounts, %s%v/, are missing", backup.ErrRefused, backup.Prefix, base.SystemDatabase)
	case before == nil:
		before = after
	case after == nil || before.Written == r.At:
		after = before
	}
	c.noticeUnsampled(r.At, before.Written)
	c.Roster, c.Own = before.Roster, map[base.DatabaseID]system.Settings{}
	between := fmt.Sprintf("at an unknown time between %v and %v", before.Written, after.Written)
	c.keepAgreedAccounts(after.Roster, s.AccountName, between)
	if err = c.keepAgreedDatabases(ctx, store, after.Databases, r.At, between); err == nil && before == after && before.Written < r.At {
		err = c.noticeRivals(ctx, store, before.Written)
	}
	return c, err
}

func (c *Cluster) noticeUnsampled(at, sampled base.Timestamp) {
	if at != backup.End && at != sampled {
		c.Lacks = append(c.Lacks, fmt.Sprintf("the names, accounts and settings at %v are not known for sure, so check them; these were backed up at %v", at, sampled))
	}
}

// keepAgreedAccounts also reports a change of the settings.
func (c *Cluster) keepAgreedAccounts(after backup.Roster, nameOf func([]byte) string, between string) {
	if !slices.Equal(c.Settings, after.Settings) {
		c.Lacks = append(c.Lacks, "the cluster's settings changed "+between+"; these are the earlier ones")
	}
	var changed [][]byte
	c.Accounts, changed = agreed(c.Accounts, after.Accounts, func(account []byte) string { return string(account) })
	var lacks []string
	for _, account := range changed {
		lacks = append(lacks, fmt.Sprintf("%s was left out, since it changed %s: give --to one of those times, or make it anew", nameOf(account), between))
	}
	c.Lacks = append(c.Lacks, slices.Compact(slices.Sorted(slices.Values(lacks)))...)
}

// noticeRivals reports the names under which another database has been backed up since the last roster.
func (c *Cluster) noticeRivals(ctx context.Context, store *backup.Store, since base.Timestamp) error {
	passed := make([]bool, len(c.Databases))
	var group errgroup.Group
	group.SetLimit(parallelBackups)
	for i, d := range c.Databases {
		group.Go(func() (err error) {
			passed[i], err = store.HasRivalSince(ctx, d, since)
			if base.IsCorruption(err) {
				passed[i], err = true, nil
			}
			return err
		})
	}
	err := group.Wait()
	for i, d := range c.Databases {
		if passed[i] {
			c.Lacks = append(c.Lacks, fmt.Sprintf("the names and accounts are those of %v; %s may have passed to another database since, so recover it alone", since, d.Name))
		}
	}
	return err
}

// agreed returns what two lists both have, and what only one has.
func agreed[T any, K comparable](a, b []T, key func(T) K) (both, one []T) {
	count := map[K]int{}
	for _, v := range slices.Concat(a, b) {
		count[key(v)]++
	}
	return slices.DeleteFunc(slices.Clone(a), func(v T) bool { return count[key(v)] == 1 }),
		slices.DeleteFunc(slices.Concat(a, b), func(v T) bool { return count[key(v)] > 1 })
}

func (c *Cluster) keepAgreedDatabases(ctx context.Context, store *backup.Store, later []backup.Entry, at base.Timestamp, between string) error {
	both, one := agreed(c.Databases, later, func(d backup.Entry) backup.Entry { return d })
	all := slices.Concat(both, one)
	backups := make([]*backup.Manifest, len(all))
	before, after := slices.Clone(backups), slices.Clone(backups)
	damage := make([]error, len(all))
	var group errgroup.Group
	group.SetLimit(parallelBackups)
	for i, d := range all {
		group.Go(func() (err error) {
			if backups[i], err = store.Last(ctx, d.ID, backup.Glance); err == nil && backups[i].Latest != nil {
				before[i], after[i], err = store.Around(ctx, backups[i], at)
			}
			if base.IsCorruption(err) {
				damage[i], err = err, nil
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	c.Databases = nil
	for i, d := range all {
		m, isAgreed := backups[i], i < len(both)
		isNew := !isAgreed && slices.Contains(later, d)
		switch {
		case damage[i] != nil:
			c.Lacks = append(c.Lacks, leftOutAsCorrupt(d, damage[i]))
		case m.Latest == nil:
			c.Lacks = append(c.Lacks, fmt.Sprintf("%s is lost, since no round of it had ended; varve recover %[1]s gives any earlier database of that name", d.Name))
		case isAgreed && after[i].Name != d.Name:
			c.Lacks = append(c.Lacks, fmt.Sprintf("database %v was left out, since it was called %s at one time, but a round calls it %s: if you want it, recover it by that ID", d.ID, d.Name, after[i].Name))
		case isNew && at < m.Periods[0].From: // it had yet to be made
		case isAgreed:
			if err := c.addSampled(d, before[i], after[i]); err != nil {
				return err
			}
		default:
			c.Lacks = append(c.Lacks, fmt.Sprintf("database %v was left out, since it got or lost the name %s %s: if you want it, recover it by that ID", d.ID, d.Name, between))
		}
	}
	return nil
}

// addSampled adds a database with the settings of the earlier of two rounds.
func (c *Cluster) addSampled(d backup.Entry, before, after *backup.Manifest) error {
	if !bytes.Equal(before.Settings, after.Settings) {
		c.Lacks = append(c.Lacks, fmt.Sprintf("the settings of %s changed at an unknown time between %v and %v; these are the earlier ones", d.Name, before.Periods.Until(), after.Periods.Until()))
	}
	var own system.Settings
	err := json.Unmarshal(before.Settings, &own)
	c.Databases, c.Own[d.ID] = append(c.Databases, d), own
	return err
}
