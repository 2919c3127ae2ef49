package system_test

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/tenant/system"
)

// partlyOut is one node's way to the store.
type partlyOut struct {
	objstore.Bucket
	system, lease atomic.Bool // creates fail under that prefix
	losesReplies  atomic.Bool // creates land, and then fail
}

func (b *partlyOut) Create(ctx context.Context, name string, data []byte) error {
	if b.system.Load() && strings.HasPrefix(name, base.SystemDatabase.String()) || b.lease.Load() && strings.HasPrefix(name, "system/") {
		return errDown
	}
	err := b.Bucket.Create(ctx, name, data)
	if b.losesReplies.Load() {
		return errDown
	}
	return err
}

func (s succession) startCurrent(name string, way *partlyOut) *system.Cache {
	way.Bucket = s.bucket
	cache, store := succession{s.t, way}.start(system.Reader(name + version.Supported.Tag()))
	cache.ExtendWith(store.Extend)
	return cache
}

// startInOutage returns an owner whose prefix has just gone out.
func (s succession) startInOutage() (*system.Cache, *partlyOut) {
	way := new(partlyOut)
	cache := s.startCurrent("a-1", way)
	update(s.t, cache, link("shop"))
	time.Sleep(100 * time.Millisecond)
	way.system.Store(true)
	return cache, way
}

// serve uses a cache every second, and returns for how long that worked.
func serve(t *testing.T, cache *system.Cache, limit time.Duration) (served time.Duration) {
	for began := time.Now(); served < limit; time.Sleep(time.Second) {
		if _, err := cache.Get(t.Context()); err != nil {
			break
		}
		served = time.Since(began)
	}
	return served
}

func TestANodeOutlastsAnOutageOfTheSystemDatabasesPrefixAlone(t *testing.T) {
	runSuccession(t, func(t *testing.T, s succession) {
		cache, way := s.startInOutage()
		if served := serve(t, cache, 10*time.Minute); served != 10*time.Minute {
			t.Errorf("it failed or waited, and so served for %v", served)
		}
		time.Sleep(time.Minute)
		if _, err := cache.Get(t.Context()); err != nil {
			t.Errorf("after an idle minute: %v", err)
		}
		refused := cache.Update(t.Context(), func(*system.State) (system.Change, error) { return revoke(), nil })
		if served := serve(t, cache, time.Minute); refused == nil || served < time.Minute {
			t.Errorf("a change gave %v, and it then served for %v", refused, served)
		}
		way.lease.Store(true)
		if served := serve(t, cache, time.Minute); served >= system.MaxAge {
			t.Errorf("it served for %v without either prefix", served)
		}
	})
}

func TestNoCopyIsExtendedPastAChangeThatMayHaveBeenMade(t *testing.T) {
	runSuccession(t, func(t *testing.T, s succession) {
		way := new(partlyOut)
		way.Bucket = s.bucket
		cache, store := succession{t, way}.start(system.Reader("a-1" + version.Supported.Tag()))
		cache.ExtendWith(store.Extend)
		update(t, cache, link("shop"))
		time.Sleep(100 * time.Millisecond)
		way.system.Store(true)
		go store.Apply(t.Context(), revoke())
		if served := serve(t, cache, time.Minute); served >= system.MaxAge {
			t.Errorf("it served for %v", served)
		}
	})
}

func TestNoCopyIsExtendedPastASuccessorsChange(t *testing.T) {
	for _, leaseOutFor := range []time.Duration{0, 20 * time.Second, 2 * time.Minute} {
		runSuccession(t, func(t *testing.T, s succession) {
			cutOff, _ := s.startInOutage()
			stopped := make(chan time.Time)
			go func(began time.Time) { stopped <- began.Add(serve(t, cutOff, time.Hour)) }(time.Now())
			time.Sleep(time.Minute)

			way := new(partlyOut)
			way.lease.Store(true)
			time.AfterFunc(leaseOutFor, func() { way.lease.Store(false) })
			successor := s.startCurrent("b-2", way)
			err := base.ErrNotCommitted
			for errors.Is(err, base.ErrNotCommitted) {
				err = successor.Apply(t.Context(), revoke())
			}
			if revoked, last := time.Now(), <-stopped; err != nil || !last.Before(revoked) {
				t.Errorf("a change gave %v, and the old copy was used %v later", err, last.Sub(revoked))
			}
		})
	}
}

func TestASlotThatWasWonLongAgoExtendsNoCopy(t *testing.T) {
	runSuccession(t, func(t *testing.T, s succession) {
		cutOff, way := s.startInOutage()
		way.losesReplies.Store(true)
		serve(t, cutOff, time.Hour)
		update(t, s.startCurrent("b-2", new(partlyOut)), revoke())
		way.losesReplies.Store(false)
		if _, err := cutOff.Get(t.Context()); err == nil {
			t.Error("the old copy is in use again")
		}
	})
}

func TestAnOwnerThatTakesItsSlotAfterItsSuccessorExtendsNoCopy(t *testing.T) {
	runSuccession(t, func(t *testing.T, s succession) {
		s.startInOutage()
		way := new(partlyOut)
		way.lease.Store(true)
		late := s.startCurrent("b-2", way)
		way.system.Store(true)
		update(t, s.startCurrent("c-3", new(partlyOut)), revoke())
		way.lease.Store(false)
		time.Sleep(time.Minute)
		if _, err := late.Get(t.Context()); err == nil {
			t.Error("the old copy is in use again")
		}
	})
}
