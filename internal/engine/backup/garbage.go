package backup

import (
	"context"
	"strings"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/inventory"
	"github.com/varvedb/varve/internal/engine/ledger"
)

// steps bounds the editions that a round expires, and the manifests that it sweeps, so that neither adds to the lag.
func (r *round) steps() int {
	if r.Following {
		return 3
	}
	return 100
}

// expire retires the kept editions that end before the next manifest's periods begin.
func (r *round) expire(ctx context.Context, next *Manifest) error {
	for range r.steps() {
		oldest := next.Oldest
		if oldest == (Kept{}) || oldest.Until >= next.Periods[0].From {
			break
		}
		after := r.last.Number + 1
		next.Oldest = (Kept{})
		if oldest != next.Previous {
			m, err := r.chain.lastWhere(ctx, r.last, func(m *Manifest) bool { return m.Previous.Manifest <= oldest.Manifest })
			if err != nil {
				return err
			}
			next.Oldest, after = Kept{m.Number, m.Periods.Until()}, m.Number
		}
		next.Retired = append(next.Retired, Retirement{Edition: oldest.Manifest, After: after})
	}
	return nil
}

// sweep deletes what the last manifest has declared dead, and returns what the next should. It goes through the
// retirements in order, so the three editions that it compares are still whole.
func (r *round) sweep(ctx context.Context) (swept uint64, dead []string, _ error) {
	swept = r.last.Swept
	declared, err := r.last.Dead.all()
	if err == nil {
		err = r.Backups.Delete(ctx, declared)
	}
	if err != nil || r.last.isHeld(r.after(0)) {
		return swept, nil, err
	}
	for end := min(swept+uint64(r.steps()), r.last.Number); swept < end; swept++ {
		m, err := r.chain.read(ctx, swept+1)
		if err == nil && m.Written > r.after(-r.Grace) {
			break
		}
		for i := 0; err == nil && i < len(m.Retired); i++ {
			var names []string
			names, err = r.leftBehind(ctx, m.Retired[i])
			dead = append(dead, names...)
		}
		if err != nil && !base.IsCorruption(err) { // damage to what is no longer needed costs space, and must not stop the backup
			return 0, nil, err
		}
	}
	return swept, dead, nil
}

// leftBehind returns the names of the objects that a retired edition knows, and its neighbours do not.
func (r *round) leftBehind(ctx context.Context, retirement Retirement) (names []string, _ error) {
	var states [3]State
	for i, number := range []uint64{retirement.Before, retirement.Edition, retirement.After} {
		m, err := r.chain.read(ctx, number)
		if err == nil {
			states[i], err = r.load(ctx, r.source.ID(), m.Latest)
		}
		if err != nil {
			return nil, err
		}
	}
	before, retired, after := states[0], states[1], states[2]
	dead, err := forgotten(ctx, retired, after)
	if err == nil {
		dead, err = before.unknown(ctx, dead)
	}
	if err != nil {
		return nil, err
	}
	lineage := retired.Stored.Lineage
	for _, o := range dead {
		names = append(names, o.Names(lineage)...)
		if o.IsPack() {
			names = append(names, lineage.Mirror(o.ID))
		}
	}
	return names, nil
}

// forgotten returns the objects that one state knows, and a later one does not.
func forgotten(ctx context.Context, earlier, later State) (objects, error) {
	candidates, kept := objects{}, ledger.IDSet{}
	nominate := func(o ledger.Object) error {
		if kept.Has(o.ID) { // which mostly leaves nothing to look up
			return nil
		}
		return candidates.add(o)
	}
	err := later.Ledger.Changed(ctx, earlier.Ledger, func(o ledger.Object) error {
		kept.Add(o.ID)
		return nil
	})
	if err == nil {
		err = earlier.Ledger.Changed(ctx, later.Ledger, nominate)
	}
	if err == nil && later.Checkpoints[0].Number > earlier.Manifest.Checkpoint.Number { // or else all that log is still needed
		err = earlier.eachInTail(ctx, 0, nominate)
	}
	if err != nil {
		return nil, err
	}
	return later.unknown(ctx, candidates)
}

// orphans returns what rounds that were cut short have copied, and the database has since forgotten. Whatever
// was listed had been published before the cut was made, so a cut that does not know it has outlived it.
func orphans(ctx context.Context, listed *inventory.Inventory, have, cut State) (names []string, _ error) {
	if listed == nil {
		return nil, nil
	}
	lineage, isFirst := have.Stored.Lineage, have.Manifest.Number == 0
	candidates := objects{}
	for id, name := range listed.Unasked {
		// IDs rise with time, and a carry is the last pack of its checkpoint. So no edition knows a later pack.
		if isFirst || id.Compare(have.Manifest.Checkpoint.Ledger.Carry.Pack) > 0 && strings.HasPrefix(name, lineage.Pack(id)) {
			candidates.add(ledger.Object{Dead: ledger.Dead{ID: id}})
		}
	}
	unknown, err := cut.unknown(ctx, candidates)
	for id, name := range listed.Unasked {
		if _, orphan := unknown[id]; orphan {
			names = append(names, name)
		}
	}
	return names, err
}
