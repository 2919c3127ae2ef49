package hosting

import (
	"cmp"
	"slices"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
)

// crowdedIdleAfter takes the place of Config.IdleAfter while more than Config.MaxOpen databases are open.
const crowdedIdleAfter = time.Second

// idleSince reports whether the database has had no work since so many transactions had begun, and returns how many now have.
// A database whose backup lags is not idle: closing it would end the alert.
func (d *database) idleSince(begun uint64) (idle bool, now uint64) {
	stats, opened := d.manager.Stats(), d.manager.DB()
	return stats.Begun == begun && stats.Ended == begun && !opened.InMaintenance() && opened.BackupLag() == 0, stats.Begun
}

// releaseWhenIdle uses a timer, not a goroutine, until stop is called.
func (d *database) releaseWhenIdle(after time.Duration) (stop func() bool) {
	var timer *time.Timer
	var begun uint64
	started := make(chan struct{})
	defer close(started)
	timer = time.AfterFunc(after, func() {
		<-started
		idle, now := d.idleSince(begun)
		if idle || d.manager.DB().Err() != nil {
			d.release()
		} else {
			begun = now
			timer.Reset(after)
		}
	})
	return timer.Stop
}

// thinIfCrowded follows each opening. Its caller is one of the keepers.
func (n *Node) thinIfCrowded() {
	if n.cfg.MaxOpen > 0 && n.Len() > n.cfg.MaxOpen && n.thinning.CompareAndSwap(false, true) {
		n.keepers.Go(n.thin)
	}
}

// use is what thin has seen of a database.
type use struct {
	*database
	begun uint64
	idle  int // for how many looks in a row
}

// thin closes the databases that have been idle for longest, until no more than Config.MaxOpen are open.
func (n *Node) thin() {
	var last map[*database]use
	for n.Len() > n.cfg.MaxOpen {
		seen, idle := map[*database]use{}, []use(nil)
		for id := range n.All() {
			d := n.lookup(id)
			if id == base.SystemDatabase || d == nil || !d.isOpen() {
				continue
			}
			before, known := last[d]
			u := use{database: d}
			var isIdle bool
			isIdle, u.begun = d.idleSince(before.begun)
			if isIdle && known {
				u.idle = before.idle + 1
				idle = append(idle, u)
			}
			seen[d] = u
		}
		slices.SortFunc(idle, func(a, b use) int { return cmp.Compare(b.idle, a.idle) })
		for _, u := range idle[:min(len(idle), max(len(seen)+1-n.cfg.MaxOpen, 0))] { // the system database is one more
			u.release()
		}
		last = seen
		if clock.Sleep(n.stopping, crowdedIdleAfter) != nil {
			return
		}
	}
	n.thinning.Store(false)
	n.thinIfCrowded() // one may have opened just before that
}

// isOpen reports whether the database has opened, and has not begun to close.
func (d *database) isOpen() bool {
	select {
	case <-d.opened:
		return d.err == nil && d.released.Err() == nil
	default:
		return false
	}
}
