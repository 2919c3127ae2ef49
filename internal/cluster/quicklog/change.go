package quicklog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/objstore/logstore"
	"github.com/varvedb/varve/internal/tenant/system"
)

// prepareLimit bounds the wait for new stores to pass their tests.
const prepareLimit = 20 * time.Second

// errOvertaken means that the choice is no longer the one that a change was meant to replace.
var errOvertaken = errors.New("the log stores were changed meanwhile")

// Choose has the cluster use the stores at some URLs, or the main store if there are none. It tests those that are new,
// and gives a new marker to any that has lost its own. A store that is kept need not be answering.
func (k *Keeper) Choose(ctx context.Context, urls []string) error {
	return k.change(ctx, urls, func(system.LogStores) bool { return true })
}

// takeOnFlag gives way to any other node's choice.
func (k *Keeper) takeOnFlag(ctx context.Context) error {
	return k.unlessOvertaken(ctx, k.change(ctx, k.cfg.Flag, func(now system.LogStores) bool { return !now.Chosen }))
}

// renewMarkers gives way likewise, since every node finds an emptied store at about the same time.
func (k *Keeper) renewMarkers(ctx context.Context, choice system.LogStores) error {
	unseen := k.unseenAndGone()
	err := k.change(ctx, choice.Set().URLs(), func(now system.LogStores) bool { return now == choice })
	if err == nil {
		k.mu.Lock()
		defer k.mu.Unlock()
		for _, url := range unseen {
			k.markedUnseen[url] = true
		}
		return nil
	}
	return k.unlessOvertaken(ctx, err)
}

func (k *Keeper) unlessOvertaken(ctx context.Context, err error) error {
	if errors.Is(err, errOvertaken) {
		_, err = k.follow(ctx)
	}
	return err
}

// change records a new choice, if mayReplace accepts the present one, and that has not changed by the time that the stores are ready.
func (k *Keeper) change(ctx context.Context, urls []string, mayReplace func(system.LogStores) bool) error {
	state, err := k.cfg.System.Refresh(ctx)
	if err == nil {
		err = k.checkFinalised()
	}
	if err != nil {
		return err
	}
	recorded := state.Cluster.LogStores
	old, err := k.own(ctx, recorded)
	if err != nil {
		return err
	} else if !mayReplace(old) {
		return errOvertaken
	}
	set, err := k.prepare(ctx, urls, old.Set())
	if err != nil {
		return err
	}
	adoption, err := k.cfg.Pool.Adoption(ctx)
	if err != nil {
		return err
	}
	err = k.cfg.System.Update(ctx, func(state *system.State) (system.Change, error) {
		if state.Cluster.LogStores != recorded {
			return system.Change{}, errOvertaken
		}
		change := &system.ClusterChange{Old: state.Cluster, New: state.Cluster}
		change.New.LogStores = k.withLeft(system.ChooseLogStores(set, adoption), old)
		return system.Change{Cluster: change}, nil
	})
	if recorded.Chosen && !errors.Is(err, errOvertaken) { // after another error, the change may have been made
		k.endStrandedSoon()
	}
	if err != nil {
		return err
	}
	k.cfg.Logger.Info("the cluster's log stores are set", "stores", describe(urls))
	_, err = k.follow(ctx)
	return err
}

// prepare returns the stores at some URLs, each with a marker. It keeps the markers of the old set, except those that are gone.
func (k *Keeper) prepare(ctx context.Context, urls []string, old logstore.Set) (logstore.Set, error) {
	if len(urls) == 0 {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, prepareLimit)
	defer cancel()
	if err := k.cfg.Pool.CheckLayout(ctx, k.cfg.Main, urls); err != nil {
		return nil, err
	}
	set := make(logstore.Set, len(urls))
	stores, preparing := errgroup.WithContext(ctx)
	for i, url := range urls {
		stores.Go(func() (err error) {
			if at := slices.Index(old.URLs(), url); at >= 0 && !errors.Is(readMarker(preparing, k.cfg.Pool.Store(old[at])), logstore.ErrMarkerGone) {
				set[i] = old[at]
			} else if err = k.cfg.Pool.Examine(preparing, url); err == nil {
				set[i], err = k.cfg.Pool.TakeOn(preparing, url)
			}
			return err
		})
	}
	if err := stores.Wait(); err != nil {
		return nil, err
	}
	return set, k.checkDistinct(ctx, set)
}

// checkDistinct finds one store under two addresses: it shows under both the marker that was created under one.
// A store that does not answer is given the benefit of the doubt, or a dead one could not be kept while another is replaced.
func (k *Keeper) checkDistinct(ctx context.Context, set logstore.Set) error {
	ctx, cancel := context.WithTimeout(ctx, readLimit)
	defer cancel()
	others := map[string]*objstore.Client{"the main store": k.cfg.MainClient}
	for _, ref := range set {
		others[ref.URL] = k.cfg.Pool.Client(ref.URL)
	}
	var reads errgroup.Group
	for _, ref := range set {
		for name, other := range others {
			if name == ref.URL {
				continue
			}
			reads.Go(func() error {
				if _, err := other.Peek(ctx, ref.Marker, objstore.Range{}, nil); err != nil {
					return nil
				}
				return fmt.Errorf("log store %s is %w: it is the same store as %s", ref.URL, logstore.ErrUnfit, name)
			})
		}
	}
	return reads.Wait()
}
