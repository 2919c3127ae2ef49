package lifecycle

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/tenant/system"
)

const (
	keeperTick = time.Second
	// An open database's rounds begin this far apart. Those that find no commit only extend the times that can be recovered.
	busyRoundEvery  = 5 * time.Second
	quietRoundEvery = 20 * time.Second
	// surveyEvery is how often a node looks for closed databases that are owed, in a state that is at most stateLife old.
	surveyEvery = 3 * time.Second
	stateLife   = 10 * time.Second
	// parallelSettling is how many closed databases a node works on at once.
	parallelSettling = 64
	// A database whose work fails is tried again after as long as it has been failing, up to these limits.
	longestRetry        = 20 * time.Second
	longestCorruptRetry = 10 * time.Minute
	// farewellLimit bounds the last rounds of a node that stops.
	farewellLimit = 5 * time.Second
	complainEvery = time.Minute
)

// Keeper carries out the system.BackupPolicy on one node: for the databases that are open there, and for the
// closed ones that are owed a round and fall to it. All that it must not forget is in the system database.
type Keeper struct {
	manager *Manager
	own     Identity

	// These belong to Run.
	policy     system.BackupPolicy
	backlog    []base.DatabaseID // what is left of those that were owed when the policy was first seen
	queue      []base.DatabaseID // closed databases that wait for a turn
	settling   chan struct{}     // a semaphore of parallelSettling
	workers    sync.WaitGroup
	surveyedAt time.Time

	mu           sync.Mutex
	debts        map[base.DatabaseID]*debt
	failures     int64
	complainedAt time.Time
}

// debt is what a node knows of a database that is owed. Keeper.mu guards it.
type debt struct {
	busy    bool
	began   time.Time      // the last try
	reached base.Timestamp // the backup is known to have every commit up to this time
	mark    string         // the nonce of its system.Idle when the last good round began
	closed  *base.Commit   // its last commit, if it has been seen closed cleanly

	failure      error // of the last try
	failingSince time.Time
	retryAt      time.Time
}

// NewKeeper returns a Keeper that has yet to Run.
func (s *Manager) NewKeeper(own Identity) *Keeper {
	return &Keeper{manager: s, own: own, settling: make(chan struct{}, parallelSettling), debts: map[base.DatabaseID]*debt{}}
}

// Run works until ctx ends, and then gives a last round to each open database that has new commits. With no policy it sends nothing.
func (k *Keeper) Run(ctx context.Context) {
	k.workers.Go(func() { k.keepStateFresh(ctx) })
	for ticks := time.Tick(keeperTick); ctx.Err() == nil; {
		var settling chan struct{}
		if len(k.queue) > 0 {
			settling = k.settling
		}
		select {
		case settling <- struct{}{}:
			k.startSettling(ctx, k.queue[0])
			k.queue = k.queue[1:]
		case <-ticks:
			k.tick(ctx)
		case <-ctx.Done():
		}
	}
	k.workers.Wait()
	farewell, cancel := context.WithTimeout(context.WithoutCancel(ctx), farewellLimit)
	defer cancel()
	k.startRounds(farewell, func(_ *debt, hasNews bool) bool { return hasNews })
	k.workers.Wait()
}

// keepStateFresh is needed because no node is told when a database wakes, and its owner may die before the next round.
func (k *Keeper) keepStateFresh(ctx context.Context) {
	names := k.manager.System
	for clock.Sleep(ctx, keeperTick) == nil {
		if names.Last().Policy.Exists() && names.Clock().Now().Sub(names.LastRead()) >= stateLife {
			names.Refresh(ctx) // if this fails, the rounds do too, and say why
		}
	}
}

func (k *Keeper) tick(ctx context.Context) {
	state := k.manager.System.Last()
	if state.Policy != k.policy {
		k.policy, k.backlog, k.surveyedAt = state.Policy, state.AllOwed(), time.Time{}
		k.mu.Lock()
		clear(k.debts) // work that is under way ends unheeded
		k.mu.Unlock()
	}
	if time.Since(k.surveyedAt) >= surveyEvery {
		k.survey(state)
	}
	k.startRounds(ctx, func(d *debt, hasNews bool) bool {
		since := time.Since(d.began)
		return time.Now().After(d.retryAt) && (since >= quietRoundEvery || hasNews && since >= busyRoundEvery)
	})
}

// survey finds the databases that this node answers for, forgets all others, and queues those that are closed.
// Those that have lately been used go first, since their commits are the likeliest to be in no backup.
func (k *Keeper) survey(state *system.State) {
	s := k.manager
	k.backlog = slices.DeleteFunc(k.backlog, func(id base.DatabaseID) bool { return !state.Owed(id) })
	k.queue, k.surveyedAt = nil, time.Now()
	held := map[base.DatabaseID]bool{}
	for _, id := range s.Host.Held() {
		held[id] = true
	}
	ids := slices.DeleteFunc(slices.Concat(state.NewlyOwed(), k.backlog), func(id base.DatabaseID) bool {
		return held[id] || s.Placed != nil && !s.Placed(id)
	})
	k.mu.Lock()
	defer k.mu.Unlock()
	kept := make(map[base.DatabaseID]*debt, len(ids))
	for id, d := range k.debts {
		if d.busy || held[id] && state.Covered(id) {
			kept[id] = d
		}
	}
	for _, id := range ids {
		if kept[id] == nil {
			kept[id] = cmp.Or(k.debts[id], new(debt))
			if time.Now().After(kept[id].retryAt) {
				k.queue = append(k.queue, id)
			}
		}
	}
	k.debts = kept
}

// startRounds starts one for each open database that has none under way, if it is due.
func (k *Keeper) startRounds(ctx context.Context, isDue func(_ *debt, hasNews bool) bool) {
	s, state, policy := k.manager, k.manager.System.Last(), k.policy
	if !policy.Exists() {
		return
	}
	for _, id := range s.Host.Held() {
		opened := s.Host.Opened(id)
		if opened == nil || !state.Covered(id) {
			continue
		}
		last, mark := opened.DB().Last(), state.Idle(id).Nonce
		d := k.begin(id, func(d *debt) bool { return isDue(d, d.lacks(last) || d.mark != mark) })
		if d == nil {
			continue
		}
		k.workers.Go(func() {
			reached, err := k.round(ctx, policy, opened.DB())
			k.update(func() {
				d.closed = nil
				if err == nil {
					d.reached, d.mark = reached, mark
				}
			})
			k.end(ctx, id, d, err)
		})
	}
}

func (d *debt) lacks(last base.Commit) bool { return d.reached == 0 || d.reached < last.Time }

func (k *Keeper) round(ctx context.Context, policy system.BackupPolicy, d *db.DB) (reached base.Timestamp, _ error) {
	store, err := k.manager.storeOf(ctx, k.own, policy)
	if err != nil {
		return 0, err
	} else if d.ID() == base.SystemDatabase {
		began := k.manager.now()
		return max(began, d.Last().Time), k.manager.systemRound(ctx, store, k.own.Cluster)
	}
	result, err := k.manager.policyRound(ctx, store, policy, d)
	if err != nil {
		return 0, err
	}
	return result.Periods.Until(), nil
}

// startSettling gives back a turn of Keeper.settling when it has done.
func (k *Keeper) startSettling(ctx context.Context, id base.DatabaseID) {
	s, policy := k.manager, k.policy
	d := k.begin(id, func(*debt) bool { return s.Host.Opened(id) == nil && s.System.Last().Owed(id) })
	if d == nil {
		<-k.settling
		return
	}
	k.workers.Go(func() {
		defer func() { <-k.settling }()
		store, err := s.storeOf(ctx, k.own, policy)
		if err == nil {
			err = s.settle(ctx, store, policy, id, func(m *manifest.Manifest) { k.update(func() { d.learn(m, policy) }) })
		}
		if k.end(ctx, id, d, err) { // the fault may be the store's, so a long queue must not rush at it
			clock.Sleep(ctx, busyRoundEvery)
		}
	})
}

// learn takes from a database's manifest how far earlier owners have backed it up.
func (d *debt) learn(m *manifest.Manifest, policy system.BackupPolicy) {
	d.closed = nil
	if m.Released() {
		d.closed = &m.Archived
	}
	d.reached = max(d.reached, m.BackedUpTo(policy.Store))
}

// begin returns a database's debt, now busy, or nil if it was busy already or is not due.
func (k *Keeper) begin(id base.DatabaseID, isDue func(*debt) bool) *debt {
	k.mu.Lock()
	defer k.mu.Unlock()
	d := cmp.Or(k.debts[id], new(debt))
	if d.busy || !isDue(d) {
		return nil
	}
	d.busy, d.began, k.debts[id] = true, time.Now(), d
	return d
}

func (k *Keeper) update(edit func()) {
	k.mu.Lock()
	defer k.mu.Unlock()
	edit()
}

// end records how a try has ended. A database that has moved, changed or expired meanwhile has not failed.
func (k *Keeper) end(ctx context.Context, id base.DatabaseID, d *debt, err error) (failed bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	now := time.Now()
	d.busy = false
	if err == nil || ctx.Err() != nil || belongsElsewhere(err) || errors.Is(err, errUnsettled) || errors.Is(err, ErrNotFound) {
		d.failure, d.retryAt = nil, time.Time{}
		return false
	}
	if d.failure == nil {
		d.failingSince = now
	}
	longest := longestRetry
	if base.IsCorruption(err) && id != base.SystemDatabase { // whose failed rounds still store the names and accounts
		longest = longestCorruptRetry
	}
	d.failure, d.retryAt = err, now.Add(min(now.Sub(d.failingSince), longest))
	k.failures++
	if now.Sub(k.complainedAt) >= complainEvery {
		k.complainedAt = now
		k.manager.Env.Logger.Warn("a backup failed, and will be tried again; varve status shows all that are behind", "db", id, "err", err)
	}
	return true
}

// Arrears is how far the policy's backup of one database is behind.
type Arrears struct {
	// Lag is the greatest age that a commit which the backup lacks may have. It is zero if the backup lacks none.
	Lag time.Duration `json:",omitempty"`
	// First says that no round is known to have finished.
	First bool `json:",omitempty"`
	// Failure is the error of the last try.
	Failure string `json:",omitempty"`
}

// Arrears has an entry for each owed database that this node answers for. It sends no request.
func (k *Keeper) Arrears() map[base.DatabaseID]Arrears {
	s, state, all := k.manager, k.manager.System.Last(), map[base.DatabaseID]Arrears{}
	k.mu.Lock()
	defer k.mu.Unlock()
	for id, known := range k.debts {
		if !state.Owed(id) {
			continue
		}
		d := *known
		last := d.closed
		if opened := s.Host.Opened(id); opened != nil {
			d.learn(opened.DB().Manifest(), state.Policy)
			last = new(opened.DB().Last())
		}
		a := Arrears{First: d.reached == 0}
		if last == nil || d.lacks(*last) {
			a.Lag = max(0, s.now().Time().Sub(max(d.reached, state.Idle(id).Since, state.Policy.Set).Time()))
		}
		if d.failure != nil {
			a.Failure = d.failure.Error()
		}
		if state.IsDropped(id) && base.IsCorruption(d.failure) { // one that was dropped for being broken must not keep an alert firing
			a.Lag = 0
		}
		all[id] = a
	}
	return all
}

// Failures returns how many tries have failed since the node started.
func (k *Keeper) Failures() int64 {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.failures
}
