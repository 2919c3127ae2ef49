package ledger

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/invariants"
	"github.com/varvedb/varve/internal/engine/btree"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/pack"
	"github.com/varvedb/varve/internal/engine/quarantine"
)

// Entry is what the next checkpoint has to enter in the ledger.
type Entry struct {
	Commit     base.Commit
	Data       btree.Root
	Quarantine quarantine.Root
	Packs      []pack.Info // that hold the new pages of Data
	Effects    btree.Effects
	Blobs      []base.BlobRef // mentioned by the log, whether or not Data refers to them
	Archives   []base.ArchiveRef
	Prune      Prune
	FlushPass  *FlushPass
	Ingests    bool // Data has new pages that the log cannot replay
	// Moved, if it freed any page, is an evacuation of the ledger's own tree.
	Moved btree.Move
	// ReleasePages bounds the pages read to release detached subtrees.
	ReleasePages int
}

// Next writes to w the ledger of the checkpoint that follows l's. It returns
// that checkpoint and all the pages that it no longer has.
func (l Ledger) Next(ctx context.Context, w *pack.Writer, shape btree.Shape, e Entry) (Checkpoint, []pack.Pointer, error) {
	defer w.Vital()()
	if len(e.Moved.Freed) > 0 {
		l.tree = btree.Open(l.pages, e.Moved.Root)
	}
	u := update{Ledger: l, rows: make(map[string]kv.Value)}
	u.next = Checkpoint{Number: l.of.Number + 1, Commit: e.Commit, Data: e.Data, Quarantine: e.Quarantine, Ingested: l.of.Ingested}
	if e.Ingests {
		u.next.Ingested = u.next.Number
	}
	freed, err := u.enter(ctx, e)
	if err != nil {
		return Checkpoint{}, nil, err
	}
	// Rows are added at one end of a table and deleted at the other. A deletion that
	// waited in a delta page would be the last write there, and wait for ever.
	root, own, err := l.tree.Apply(ctx, w, shape.Unbuffered(), u.batch())
	if err != nil {
		return Checkpoint{}, nil, err
	}
	u.next.Ledger.Tree, own.Freed = root, append(own.Freed, e.Moved.Freed...)
	if err := writeCarry(w, packChanges(append(w.Flush(), e.Moved.Packs...), own.Freed), &u.next.Ledger); err != nil {
		return Checkpoint{}, nil, err
	}
	freed = append(freed, own.Freed...)
	if invariants.Enabled {
		invariants.Must("ledger", u.checkRows())
		invariants.Must("ledger", checkFreed(u.next, freed))
	}
	return u.next, freed, nil
}

// update gathers the rows that one checkpoint changes. It reads only the old
// ledger, which is enough because no account is touched twice: data pages and
// ledger pages never share a pack.
type update struct {
	Ledger
	next Checkpoint
	rows map[string]kv.Value
}

func (u *update) put(w kv.Write)    { u.rows[string(w.Key)] = w.Value }
func (u *update) delete(key []byte) { u.rows[string(key)] = nil }

func (u *update) batch() (b kv.Batch) {
	for key, value := range u.rows {
		b.Writes = append(b.Writes, kv.Write{Key: []byte(key), Value: value})
	}
	slices.SortFunc(b.Writes, kv.ByKey)
	return b
}

func (u *update) enter(ctx context.Context, e Entry) (freed []pack.Pointer, err error) {
	u.prune(e.Prune)
	if e.FlushPass != nil {
		u.put(flushTable.encode(*e.FlushPass))
	}
	effects, err := u.release(ctx, e.Effects.Detached, e.ReleasePages)
	if err != nil {
		return nil, err
	}
	effects.Add(e.Effects)
	for _, ref := range e.Blobs {
		effects.Blobs = append(effects.Blobs, btree.BlobChange{ID: ref.ID, Bytes: ref.Bytes})
	}
	for _, archive := range e.Archives {
		u.put(archiveTable.encode(archive))
	}
	if err := u.enterPrevious(ctx); err != nil {
		return nil, err
	}
	if err := u.enterPacks(ctx, packChanges(e.Packs, effects.Freed), u.next); err != nil {
		return nil, err
	}
	if carry := u.of.Ledger.Carry; !carry.IsZero() {
		effects.Freed = append(effects.Freed, carry)
	}
	return effects.Freed, u.enterBlobs(ctx, effects.Blobs)
}

// enterPrevious enters what the previous checkpoint could not: itself, and its ledger's pages.
func (u *update) enterPrevious(ctx context.Context) error {
	if u.of.Number == 0 {
		return nil
	}
	u.put(checkpointTable.encode(u.of))
	if root := u.of.Ledger; !root.Carry.IsZero() {
		u.put(deadTable.encode(Dead{
			ID: root.Carry.Pack, Born: u.of.Number, Died: u.next.Number, Bytes: root.CarryPackBytes, Commit: u.next.Commit,
		}))
	}
	changes, err := u.readCarry(ctx)
	if err != nil {
		return err
	}
	return u.enterPacks(ctx, changes, u.of)
}

// release takes a bounded step through the detached subtrees, old and new, and
// queues what is left of them.
func (u *update) release(ctx context.Context, detached []btree.Root, maxPages int) (btree.Effects, error) {
	var queued []btree.Root
	if u.of.Ledger.Detached > 0 {
		err := scan(ctx, u.Ledger, detachedTable, func(root btree.Root) error {
			u.delete(detachedTable.key(root))
			if queued = append(queued, root); len(queued) >= maxPages {
				return ErrStop
			}
			return nil
		})
		if err != nil {
			return btree.Effects{}, err
		}
	}
	effects, err := btree.Release(ctx, u.pages, append(queued, detached...), maxPages)
	for _, root := range effects.Detached {
		u.put(detachedTable.encode(root))
	}
	for _, root := range effects.Leaked {
		u.put(leakedTable.encode(root))
	}
	u.next.Ledger.Detached = u.of.Ledger.Detached + int64(len(effects.Detached)-len(queued))
	return effects, err
}

// enterPacks enters the changes that checkpoint by made.
func (u *update) enterPacks(ctx context.Context, changes []packChange, by Checkpoint) error {
	packs, err := u.packsAfter(ctx, changes, by.Number)
	for _, p := range packs {
		if p.LiveBytes > 0 {
			u.put(packTable.encode(p))
			continue
		}
		u.delete(packTable.key(p))
		u.put(deadTable.encode(Dead{ID: p.ID, Born: p.Born, Died: by.Number, Bytes: p.Bytes, Commit: by.Commit}))
	}
	return err
}

// packsAfter returns the accounts that the changes touch, as they leave them.
func (l Ledger) packsAfter(ctx context.Context, changes []packChange, by Number) ([]Pack, error) {
	packs := make([]Pack, len(changes))
	for i, c := range changes {
		packs[i].ID = c.ID
	}
	old, err := getAll(ctx, l, packTable, packs)
	if err != nil {
		return nil, err
	}
	for i, c := range changes {
		p := &packs[i]
		switch {
		case c.Bytes > 0 && old[i] != nil:
			return nil, l.corrupted(fmt.Errorf("new pack %v already has an account", c.ID))
		case c.Bytes > 0:
			*p = Pack{ID: c.ID, Born: by, Bytes: c.Bytes, LiveBytes: c.PageBytes}
		case old[i] != nil:
			*p = *old[i]
		}
		p.LiveBytes -= c.freedBytes
		if p.LiveBytes < 0 {
			return nil, l.corrupted(fmt.Errorf("pack %v would have %d live bytes", c.ID, p.LiveBytes))
		}
	}
	return packs, nil
}

func (u *update) enterBlobs(ctx context.Context, changes []btree.BlobChange) error {
	net := make(map[base.ObjectID]btree.BlobChange)
	for _, c := range changes {
		c.Refs += net[c.ID].Refs
		net[c.ID] = c
	}
	ids := slices.SortedFunc(maps.Keys(net), base.ObjectID.Compare)
	likes := make([]Blob, len(ids))
	for i, id := range ids {
		likes[i].ID = id
	}
	old, err := getAll(ctx, u.Ledger, blobTable, likes)
	if err != nil {
		return err
	}
	for i, id := range ids {
		if err := u.enterBlob(old[i], net[id]); err != nil {
			return err
		}
	}
	return nil
}

func (u *update) enterBlob(old *Blob, c btree.BlobChange) error {
	var b Blob
	if old != nil {
		b = *old
	}
	switch {
	case old == nil:
		b = Blob{ID: c.ID, Born: u.next.Number, Bytes: c.Bytes}
	case b.Died != 0:
		u.delete(deadTable.key(Dead{ID: b.ID, IsBlob: true, Died: b.Died}))
	case c.Refs == 0:
		return nil
	}
	b.Refs, b.Died = b.Refs+c.Refs, 0
	if b.Refs < 0 {
		return u.corrupted(fmt.Errorf("blob %v would have %d references", b.ID, b.Refs))
	}
	if b.Refs == 0 {
		b.Died = u.next.Number
		u.put(deadTable.encode(Dead{b.ID, true, b.Born, b.Died, b.Bytes, u.next.Commit}))
	}
	u.put(blobTable.encode(b))
	return nil
}
