package sharedlog

import (
	"context"
	"fmt"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/wal"
	"github.com/varvedb/varve/internal/objstore/logstore"
)

// A log's stores never change. To take stores on, replace one or give them up, a node starts new logs, and its databases move
// to those as they would from any retired log. They do the same, to the main store and back, while two log stores are out.

const (
	// After a stall the stores are left alone for leastRest. That doubles, up to mostRest, while
	// stalls follow one another, as when a store shows its marker but takes no segment.
	leastRest, mostRest = 5 * time.Second, 5 * time.Minute
	// recoveryPoll separates the looks at stores that are out.
	recoveryPoll = 2 * time.Second
)

// Stores returns where the node's databases should have their logs now, and a channel that is closed when that changes.
func (p *Pool) Stores() (_ logstore.Set, changed <-chan struct{}) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.usable, p.relocated
}

func (p *Pool) use(stores logstore.Set, stalled bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.stats.OnMainStore = stalled
	if stalled {
		p.stats.Stalled++
	}
	if !stores.Equal(p.usable) {
		close(p.relocated)
		p.usable, p.relocated = stores, make(chan struct{})
	}
}

func (p *Pool) noteStall(stores logstore.Set) {
	if usable, _ := p.Stores(); stores.Equal(usable) {
		select {
		case p.stalls <- stores:
		default:
		}
	}
}

// checkStores has a quick log win a slot before any commit depends on it. After an error the seat has been given up.
func (p *Pool) checkStores(ctx context.Context, m *Membership) error {
	if len(m.Stores) == 0 || m.Probe(ctx) {
		return nil
	}
	m.Vacate()
	select {
	case <-m.Lost:
	case <-ctx.Done():
	default:
		p.noteStall(m.Stores)
	}
	return fmt.Errorf("%w: no segment could be stored in %v", wal.ErrLogStores, m.Stores)
}

// watchStores keeps Stores up to date until the pool closes. While all is well it has no timer running.
func (p *Pool) watchStores() {
	for rest := leastRest; ; {
		wanted, changed := p.logStores.Wanted()
		p.use(wanted, false)
		began := p.clock.Now()
		select {
		case <-changed:
			rest = leastRest
		case stalled := <-p.stalls:
			if !stalled.Equal(wanted) {
				continue
			} else if p.clock.Now().Sub(began) > max(rest, time.Minute) {
				rest = leastRest
			}
			p.logger.Warn("the log stores are not taking commits, which will go to the main store", "stores", wanted)
			p.use(nil, true)
			p.awaitRecovery(wanted, changed, rest)
			rest = min(2*rest, mostRest)
		case <-p.closing:
			return
		}
	}
}

// awaitRecovery returns when a majority of the stores show their markers, when other stores are wanted, or when the pool closes.
func (p *Pool) awaitRecovery(stores logstore.Set, changed <-chan struct{}, rest time.Duration) {
	ctx, cancel := context.WithCancel(p.ctx)
	defer cancel()
	p.keepers.Go(func() {
		defer cancel()
		slots, _ := p.log(base.DatabaseID{}).slots(&Manifest{Stores: stores})
		for pause := rest; clock.Sleep(ctx, pause) == nil; pause = recoveryPoll {
			if slots.CheckMarkers(ctx) == nil {
				p.logger.Info("the log stores are answering again", "stores", stores)
				return
			}
		}
	})
	select {
	case <-ctx.Done():
	case <-changed:
	case <-p.closing:
	}
	select {
	case <-p.stalls: // it is from before
	default:
	}
}
