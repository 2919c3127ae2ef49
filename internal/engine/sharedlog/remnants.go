package sharedlog

import (
	"context"
	"errors"
	"iter"
	"maps"
	"slices"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/wal"
	"github.com/varvedb/varve/internal/objstore"
)

// Remnants is wal.Log.Remnants for a database's stay in a shared log. It may leave out the records up to have.
func Remnants(ctx context.Context, store *objstore.Client, db base.DatabaseID, stay wal.Stay, have base.Seq) (map[base.Seq]wal.Group, base.Seq, error) {
	l, member := log{id: stay.Log, store: store}, wal.Member{DB: db, Stay: stay.Number}
	entries, err := store.List(ctx, layout.LogManifestPrefix(l.id), "", objstore.MaxBatch)
	if err != nil {
		return nil, 0, err
	}
	slots := wal.Epoch{Number: layout.SharedEpoch, Stay: stay}
	for _, entry := range entries {
		number, _ := layout.ParseLogManifest(l.id, entry.Name)
		m, err := l.peek(ctx, number)
		if err == nil && m.quick() {
			return l.savedRemnants(ctx, m, member)
		} else if err == nil && m.lastAtFloor(member) <= have {
			slots.Floor = m.Floor
			break
		}
	}
	return l.remnants(ctx, slots, func(m wal.Member) bool { return m == member })
}

// Traces is Remnants for all of a database's stays in a log, of which there may be none.
func Traces(ctx context.Context, store *objstore.Client, db, id base.DatabaseID) (map[base.Seq]wal.Group, error) {
	groups, _, err := log{id: id, store: store}.remnants(ctx, wal.Epoch{Number: layout.SharedEpoch}, func(m wal.Member) bool { return m.DB == db })
	return groups, err
}

func (l log) remnants(ctx context.Context, slots wal.Epoch, wanted func(wal.Member) bool) (map[base.Seq]wal.Group, base.Seq, error) {
	shared, end, err := l.inMainStore().Remnants(ctx, slots)
	return partsIn(maps.Values(shared), wanted), end, err
}

// savedRemnants is Remnants for a quick log. A copy of the main store has nothing of that but the tail of one that has ended.
func (l log) savedRemnants(ctx context.Context, m *Manifest, member wal.Member) (_ map[base.Seq]wal.Group, end base.Seq, _ error) {
	var t SavedTail
	if m.State == Ended {
		_, err := l.store.Peek(ctx, layout.LogTail(l.id, m.Last), objstore.Range{}, l.decodeTailInto(m, m.Last, &t))
		if err != nil && !errors.Is(err, objstore.ErrNotFound) {
			return nil, 0, err
		}
	}
	groups := partsIn(slices.Values(t.Groups), func(m wal.Member) bool { return m == member })
	for _, g := range groups {
		end = max(end, g.Last().Seq)
	}
	return groups, end, nil
}

func partsIn(shared iter.Seq[wal.Group], wanted func(wal.Member) bool) map[base.Seq]wal.Group {
	groups := make(map[base.Seq]wal.Group)
	for g := range shared {
		parts, _ := wal.DecodeParts(g) // what cannot be read leaves a gap
		for _, p := range parts {
			if wanted(p.Member) {
				groups[p.Group.First] = p.Group
			}
		}
	}
	return groups
}
