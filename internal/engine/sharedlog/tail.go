package sharedlog

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/base/codec"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/wal"
	"github.com/varvedb/varve/internal/objstore"
)

// The last segment of a quick log may be in only one log store, which may be lost at any moment. So whoever ends the log first copies
// the parts of all its members into one object in the main store, and only then records the end. From then on nobody needs a log store.

var tailFormat = codec.Format{Magic: "VTAL", Version: 1}

// SavedTail is the main store's copy of a quick log, from its floor to its last slot.
type SavedTail struct {
	Log    base.DatabaseID
	Last   base.Slot
	Groups []wal.Group
}

// encode returns an envelope around
//
//	| log id, 16 bytes | last slot uvarint | groups | when each group landed, uvarint ... |
func (t SavedTail) encode() []byte {
	out := binary.AppendUvarint(append(tailFormat.Begin(0), t.Log[:]...), uint64(t.Last))
	return codec.End(wal.AppendLanded(out, t.Groups))
}

// DecodeTail checks and decodes a quick log's tail. The result aliases data.
func DecodeTail(data []byte) (t SavedTail, _ error) {
	body, err := tailFormat.Open(data)
	if err != nil {
		return t, err
	}
	r := codec.NewReader(body)
	copy(t.Log[:], r.Take(len(t.Log)))
	t.Last = base.Slot(r.Uvarint())
	t.Groups = wal.ReadLanded(r)
	return t, r.Finish()
}

// endQuick is end for a quick log.
func (l log) endQuick(ctx context.Context, m *Manifest) (*Manifest, clock.Instant, error) {
	if m.over() {
		return m, l.clock.Now(), nil
	}
	if inherited, err := l.isInherited(ctx, m); err != nil {
		return nil, 0, err
	} else if inherited {
		m, err = l.endInherited(ctx, m)
		return m, l.clock.Now(), err
	}
	return l.seal(ctx, m, func(closed *Manifest, slots wal.Log, sealed wal.Sealed) error {
		sealed.Floor = closed.Floor
		groups, err := slots.SealedTail(objstore.WithPriority(ctx, objstore.PriorityLog), sealed, base.Commit{Seq: closed.Parts})
		if err != nil {
			return err
		}
		return l.saveTail(ctx, closed, sealed.Last, groups)
	})
}

// isInherited reports whether a quick log was begun in the store that this one is a copy of. Its slots may then be that store's live log.
func (l log) isInherited(ctx context.Context, m *Manifest) (bool, error) {
	if !m.quick() {
		return false, nil
	} else if l.logStores == nil {
		return false, errNoLogStores
	}
	adoption, err := l.logStores.Adoption(ctx)
	return adoption != m.Adoption, err
}

// endInherited ends a log without writing to its stores, and so cannot prove where it ends. It takes as much as follows the floor
// without a gap. That is all of it if the original was not opened after it was copied, and otherwise some moment of the original's.
func (l log) endInherited(ctx context.Context, m *Manifest) (*Manifest, error) {
	m, err := l.close(ctx, m)
	if err != nil || m.over() {
		return m, err
	}
	slots, err := l.slots(m)
	if err != nil {
		return nil, err
	}
	found, _, err := slots.Remnants(ctx, m.epoch())
	if err != nil {
		return nil, err
	}
	var groups []wal.Group
	for g, ok := found[m.Parts+1]; ok; g, ok = found[g.Last().Seq+1] {
		groups = append(groups, g)
	}
	ended := m.next(Ended)
	ended.Last++ // it only names the tail
	if err := l.saveTail(ctx, m, ended.Last, groups); err != nil {
		return nil, err
	}
	return l.propose(ctx, m, ended)
}

// saveTail stores the groups above the floor of a closed log. Any tail that another successor has stored for the same slot will do.
func (l log) saveTail(ctx context.Context, closed *Manifest, last base.Slot, groups []wal.Group) error {
	if last == closed.Floor {
		return nil
	}
	ctx = objstore.WithPriority(ctx, objstore.PriorityLog)
	err := l.store.Create(ctx, layout.LogTail(l.id, last), SavedTail{l.id, last, groups}.encode(), l.decodeTailInto(closed, last, new(SavedTail)))
	if _, taken := errors.AsType[*objstore.TakenError](err); taken {
		return nil
	}
	return err
}

// readTail returns the groups above the floor of a quick log that is over.
func (l log) readTail(ctx context.Context, m *Manifest) ([]wal.Group, error) {
	if m.Last == m.Floor {
		return nil, nil
	}
	var t SavedTail
	_, err := l.store.Read(ctx, layout.LogTail(l.id, m.Last), objstore.Range{}, l.decodeTailInto(m, m.Last, &t))
	return t.Groups, err
}

func (l log) decodeTailInto(m *Manifest, last base.Slot, into *SavedTail) func([]byte) error {
	return func(data []byte) (err error) {
		if *into, err = DecodeTail(data); err != nil {
			return err
		} else if into.Log != l.id || into.Last != last {
			return fmt.Errorf("holds the tail of shared log %v up to slot %d", into.Log, into.Last)
		} else if len(into.Groups) > 0 && into.Groups[0].First != m.Parts+1 {
			return fmt.Errorf("starts at part %d, but the floor is at part %d", into.Groups[0].First, m.Parts)
		}
		return nil
	}
}

// deleteTails deletes those of a collected log. It is called at every pass, since a slow successor's may land late.
func (l log) deleteTails(ctx context.Context) (deleted int, _ error) {
	page, err := l.store.List(ctx, layout.LogTailPrefix(l.id), "", objstore.MaxBatch)
	names := make([]string, len(page))
	for i, entry := range page {
		names[i] = entry.Name
	}
	return len(names), errors.Join(err, l.store.Delete(ctx, names))
}
