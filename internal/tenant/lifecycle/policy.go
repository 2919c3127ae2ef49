package lifecycle

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/engine/backup"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/tenant/system"
)

// This file sets the system.BackupPolicy, and does its work for one database. Keeper decides when.
//
// An open database gets rounds. A closed one that is owed a round is settled: it is opened for one if its backup lacks
// anything, and is then proved idle in the policy's name. From then on it costs nothing, and no node looks at it.

// Identity tells the cluster's own store from others.
type Identity struct {
	// Cluster is for backup.Roster.
	Cluster string
	// Adoption returns system.BackupPolicy.Adoption, as it is now.
	Adoption func(context.Context) (string, error)
}

// SetPolicy replaces the policy. It first backs up the names and accounts, which shows that the store can be used.
// With a zero retention, a policy for the same store keeps the one that it has.
func (k *Keeper) SetPolicy(ctx context.Context, url string, retention time.Duration) (*system.State, error) {
	s, own := k.manager, k.own
	state, err := s.System.Refresh(ctx)
	if err != nil {
		return nil, err
	}
	store, err := s.Env.Stores.At(ctx, url)
	if err = cmp.Or(state.ClusterVersion().Require(version.Release050, "A backup policy"), err); err != nil {
		return nil, err
	}
	policy := system.BackupPolicy{URL: url, Store: store.Address, Retention: retention, Began: s.now(), Nonce: rand.Text(), Set: s.now()}
	if old := state.Policy; old.Store == policy.Store {
		policy.Began, policy.Retention = old.Began, cmp.Or(retention, old.Retention)
		if policy.Retention == old.Retention {
			policy.Shortened = old.Shortened
		} else if retention < cmp.Or(old.Retention, max(system.DefaultRetention, state.ClusterRetention(s.Retention))) {
			policy.Shortened = policy.Set
		}
	}
	if policy.Adoption, err = own.Adoption(ctx); err != nil {
		return nil, err
	}
	if policy.Mark, err = store.Mark(ctx); err != nil {
		return nil, err
	}
	if err := s.systemRound(ctx, store, own.Cluster); err != nil && !base.IsCorruption(err) {
		return nil, err
	}
	// The policy takes the place of any command that followed every database there.
	err = s.System.Apply(ctx, system.Change{Policy: &policy, Backups: system.BackupsChange{store.Address: 0}, Await: true})
	return s.System.Last(), err
}

// EndPolicy removes the policy, if there is one. That must be for the given URL. The backup stays as it is.
func (k *Keeper) EndPolicy(ctx context.Context, url string) error {
	s := k.manager
	state, err := s.System.Refresh(ctx)
	if err != nil || !state.Policy.Exists() {
		return err
	} else if state.Policy.URL != url {
		return fmt.Errorf("%w: the backup policy is for %s", ErrInvalid, state.Policy.URL)
	}
	return s.System.Apply(ctx, system.Change{Policy: &system.BackupPolicy{}, Await: true})
}

// systemRound stores a sample of the names and accounts if their history is corrupt, and still reports the corruption.
func (s *Manager) systemRound(ctx context.Context, store *backup.Store, cluster string) error {
	_, err := s.BackupSystem(ctx, store, cluster)
	if base.IsCorruption(err) {
		_, unsampled := s.SampleSystem(ctx, store, cluster)
		return cmp.Or(unsampled, err)
	}
	return err
}

// storeOf opens a policy's store. It refuses one that would mix two histories, or scatter a backup over the nodes' own disks.
func (s *Manager) storeOf(ctx context.Context, own Identity, policy system.BackupPolicy) (*backup.Store, error) {
	if adoption, err := own.Adoption(ctx); err != nil {
		return nil, err
	} else if adoption != policy.Adoption {
		return nil, fmt.Errorf("%w: the policy was set before this cluster's store was adopted, and its original may still be following it; set the policy again", backup.ErrRefused)
	}
	store, err := s.Env.Stores.At(ctx, policy.URL)
	if err != nil {
		return nil, err
	}
	mark, err := store.Mark(ctx)
	if err == nil && mark != policy.Mark {
		err = fmt.Errorf("%w: on this node, %s is not the directory that the policy was set for", backup.ErrRefused, policy.URL)
	}
	return store, err
}

// policyRound makes a round of an open database. It does not count as use, so the database closes when its clients leave it alone.
func (s *Manager) policyRound(ctx context.Context, store *backup.Store, policy system.BackupPolicy, d *db.DB) (backup.Result, error) {
	r := BackupRequest{Database: d.ID().String(), Retention: policy.Retention, Following: true}
	request, err := s.prepareRound(ctx, store, r)
	if err != nil {
		return backup.Result{}, err
	}
	request.ByPolicy = true
	return s.round(ctx, store, d, r, request.Request)
}

// errUnsettled means that a database has been used or renamed while it was being settled.
var errUnsettled = errors.New("it has changed meanwhile")

// settle does what a policy owes to a database that is not open here. It tells seen of each of the database's manifests that it reads.
func (s *Manager) settle(ctx context.Context, store *backup.Store, policy system.BackupPolicy, id base.DatabaseID, seen func(*manifest.Manifest)) error {
	if state, err := s.System.Refresh(ctx); err != nil || !state.Owed(id) { // a node that has been replaced gets no further
		return err
	}
	defer s.System.Refresh(ctx) // no node is told of a proof, not even this one
	stored, err := manifest.Newest(ctx, s.Env.StoreFor(id), id)
	if err != nil {
		return err
	}
	seen(stored)
	copied, err := store.Recent(ctx, id) // before any opening, so that an outage of the backup's store opens nothing
	if err != nil {
		return err
	}
	if err := s.proveSettled(ctx, store, policy, stored, copied); err != errUnsettled {
		return err
	}
	opened, err := s.Host.Open(ctx, id)
	if err != nil {
		return err
	}
	result, err := s.policyRound(ctx, store, policy, opened.DB())
	closed := s.Host.ReleaseUnused(ctx, id)
	seen(opened.DB().Manifest())
	if err != nil && !errors.Is(err, errErased) {
		return err
	} else if !closed {
		return errUnsettled
	}
	return s.proveSettled(ctx, store, policy, opened.DB().Manifest(), cmp.Or(result.Manifest, copied))
}

// proveSettled records that a database is not owed, if its backup lacks nothing. Either manifest may be out of date.
// An old one of the backup only causes a needless round. With an old one of the database, the proof fails.
func (s *Manager) proveSettled(ctx context.Context, store *backup.Store, policy system.BackupPolicy, stored *manifest.Manifest, copied *backup.Manifest) error {
	if !stored.Released() || stored.Origin != nil {
		return errUnsettled
	}
	r, err := s.prepareRound(ctx, store, BackupRequest{Database: stored.DB.String()})
	if err != nil && !errors.Is(err, errErased) {
		return err
	} else if err == nil && !r.isMetBy(copied, stored, policy) {
		return errUnsettled
	}
	return s.System.Settle(ctx, stored.DB, r.state.Idle(stored.DB), stored.Archived.Seq, policy.Nonce, func() error {
		return manifest.MarkIdle(ctx, s.Env.StoreFor(stored.DB), s.Env.Clock, stored)
	})
}

// isMetBy reports whether another round of a closed database would add nothing that a recovery needs.
func (r preparedRound) isMetBy(copied *backup.Manifest, stored *manifest.Manifest, policy system.BackupPolicy) bool {
	if !hasAllOf(copied, stored) || copied.Name != r.Name || string(copied.Settings) != string(r.Settings) {
		return false
	}
	// A shortening that the policy has given up must not be found, and be due, if it is ever asked for again.
	givenUp := copied.Shortening.To != 0 && policy.Retention > copied.Shortening.To
	return !givenUp && copied.Periods.Until() >= lastChangeOfName(r.state, r.source)
}

// lastChangeOfName returns a time by which a database had been dropped or had got its name, or zero if that name has had no other holder.
func lastChangeOfName(state *system.State, d system.Database) base.Timestamp {
	if state.IsDropped(d.ID) {
		t, _ := state.Tombstone(d.ID)
		return max(t.Dropped, t.Until)
	} else if holders := state.Holders(d.Name); len(holders) > 1 {
		return holders[len(holders)-2].Succeeded
	}
	return 0
}
