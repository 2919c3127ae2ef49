package quicklog

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/sharedlog"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/objstore/logstore"
	"github.com/varvedb/varve/internal/tenant/system"
)

const (
	// leaveWithin is how long live nodes are given to leave the logs of an earlier choice. To end a log under them is safe, but delays their commits.
	leaveWithin = 10 * time.Second
	// endLimit bounds one round of ending logs, and endRounds how many follow one change.
	endLimit  = time.Minute
	endRounds = 10
	// hiddenFor is how long after a change a listing may still lack a log in the former stores. A node can begin one until it next looks at the choice.
	hiddenFor = objstore.StaleFor + 2*lookEvery
)

// withLeft records in a new choice which stores it leaves.
func (k *Keeper) withLeft(choice, old system.LogStores) system.LogStores {
	choice.Left, choice.Changed = old.Left, old.Changed // so that repeating a choice does not prolong the wait
	leaving := slices.DeleteFunc(old.Set(), func(ref logstore.Ref) bool { return slices.Contains(choice.Set(), ref) })
	if len(leaving) > 0 {
		now := k.cfg.System.Now()
		left := slices.Compact(slices.Sorted(slices.Values(append(latelyLeft(old, now), leaving.URLs()...))))
		choice.Left, choice.Changed = strings.Join(left, ","), base.TimestampOf(now)
	}
	return choice
}

// latelyLeft returns the stores that may hold a log which no listing shows yet.
func latelyLeft(choice system.LogStores, now time.Time) []string {
	if choice.Left == "" || now.Sub(choice.Changed.Time()) > hiddenFor {
		return nil
	}
	return strings.Split(choice.Left, ",")
}

// StillNeeded returns the URLs of the stores that are not in the cluster's choice, or not with that marker, and may hold a log
// that has not ended. If it finds such logs, it has them ended, in case the node that changed the choice has not lived to.
func (k *Keeper) StillNeeded(ctx context.Context) ([]string, error) {
	listedAfter := k.cfg.System.Now()
	choice, stranded, err := k.stranded(ctx)
	urls := latelyLeft(choice, listedAfter)
	for _, m := range stranded {
		for _, ref := range m.Stores {
			if !slices.Contains(choice.Set(), ref) {
				urls = append(urls, ref.URL)
			}
		}
	}
	if len(stranded) > 0 {
		k.endStrandedSoon()
	}
	slices.Sort(urls)
	return slices.Compact(urls), err
}

func (k *Keeper) collector() sharedlog.Collector {
	return sharedlog.Collector{Store: k.cfg.MainClient, LogStores: k.cfg.Pool, Clock: k.cfg.System.Clock()}
}

// stranded returns the present choice, and the logs that are still open in other stores.
func (k *Keeper) stranded(ctx context.Context) (none system.LogStores, _ []*sharedlog.Manifest, _ error) {
	state, err := k.cfg.System.Refresh(ctx)
	if err != nil || !state.Cluster.LogStores.Chosen { // then there has never been a quick log
		return none, nil, err
	}
	choice, err := k.own(ctx, state.Cluster.LogStores)
	if err != nil {
		return none, nil, err
	}
	stranded, err := k.collector().Stranded(ctx, choice.Set())
	return choice, stranded, err
}

func (k *Keeper) endStrandedSoon() {
	select {
	case k.mayBeStranded <- struct{}{}:
	default:
	}
}

// keepEnding ends the logs that dead nodes have left in the stores of an earlier choice. Each of those logs
// has lost a store already, or is about to, and the failure of one more would keep its members shut.
func (k *Keeper) keepEnding() {
	for {
		select {
		case <-k.mayBeStranded:
		case <-k.ctx.Done():
			return
		}
		for range endRounds {
			err := k.endStranded()
			if err == nil || k.ctx.Err() != nil {
				break
			}
			k.cfg.Logger.Warn("a log in the former log stores cannot be ended yet", "err", err)
		}
	}
}

// endStranded ends only those logs that it finds stranded both before and after a wait.
func (k *Keeper) endStranded() error {
	ctx, cancel := context.WithTimeout(k.ctx, endLimit)
	defer cancel()
	_, before, err := k.stranded(ctx)
	if err = errors.Join(err, clock.Sleep(ctx, leaveWithin)); err != nil {
		return err
	}
	_, stranded, err := k.stranded(ctx)
	for _, m := range stranded {
		if slices.ContainsFunc(before, func(b *sharedlog.Manifest) bool { return b.Log == m.Log }) {
			err = errors.Join(err, k.collector().End(ctx, m))
		} else {
			k.endStrandedSoon()
		}
	}
	return err
}
