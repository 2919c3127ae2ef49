package ledger

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/btree"
)

// Totals sums up a ledger.
type Totals struct {
	Pages       int64 `json:"pages"`
	Packs       int64 `json:"packs"`
	PackBytes   int64 `json:"packBytes"` // of packs with any live page
	LiveBytes   int64 `json:"liveBytes"` // of those pages
	Blobs       int64 `json:"blobs"`
	BlobBytes   int64 `json:"blobBytes"`
	DeadObjects int64 `json:"deadObjects"`
	DeadBytes   int64 `json:"deadBytes"`
	// Leaked counts the subtrees that were cleared while their top pages were corrupt.
	Leaked int64 `json:"leaked,omitzero"`
}

// Check verifies the ledger's own pages and the detached subtrees, and that the
// accounts equal a recount. census is that of the checkpoint's data, and is used up.
func (l Ledger) Check(ctx context.Context, census *btree.Census) (Totals, error) {
	a := audit{Ledger: l, census: census, live: make(map[base.ObjectID]bool), deadBlobs: make(map[base.ObjectID]Number)}
	for _, step := range []func(context.Context) error{a.countLeaks, a.countPages, a.checkPacks, a.checkBlobs, a.checkDead, a.checkCheckpoints} {
		if err := step(ctx); err != nil {
			return Totals{}, err
		}
	}
	return a.totals, nil
}

type audit struct {
	Ledger
	census    *btree.Census
	live      map[base.ObjectID]bool
	deadBlobs map[base.ObjectID]Number
	totals    Totals
}

func (a *audit) failf(format string, args ...any) error {
	return a.corrupted(fmt.Errorf(format, args...))
}

// agrees compares a recount with an account, which may be the higher if a subtree has leaked.
func (a *audit) agrees(found, accounted int64) bool {
	return found == accounted || found < accounted && a.totals.Leaked > 0
}

func (a *audit) countLeaks(ctx context.Context) error {
	return scan(ctx, a.Ledger, leakedTable, func(btree.Root) error {
		a.totals.Leaked++
		return nil
	})
}

func (a *audit) countPages(ctx context.Context) error {
	if err := a.tree.Check(ctx, a.census); err != nil {
		return err
	}
	var detached int64
	err := scan(ctx, a.Ledger, detachedTable, func(root btree.Root) error {
		detached++
		return btree.Open(a.pages, root).Check(ctx, a.census)
	})
	if err == nil && detached != a.of.Ledger.Detached {
		return a.failf("%d subtrees are detached, not %d", detached, a.of.Ledger.Detached)
	}
	a.totals.Pages = a.census.Pages
	return err
}

func (a *audit) checkPacks(ctx context.Context) error {
	changes, err := a.readCarry(ctx)
	if err != nil {
		return err
	}
	packs, err := a.packsAfter(ctx, changes, a.of.Number)
	if err != nil {
		return err
	}
	carried := make(map[base.ObjectID]bool)
	for _, p := range packs {
		carried[p.ID] = true
		if p.LiveBytes == 0 {
			a.totals.DeadObjects++
			a.totals.DeadBytes += p.Bytes
		} else if err := a.checkPack(p); err != nil {
			return err
		}
	}
	if root := a.of.Ledger; !root.Carry.IsZero() {
		a.addPack(Pack{ID: root.Carry.Pack, Bytes: root.CarryPackBytes, LiveBytes: int64(root.Carry.Length)})
	}
	err = a.Packs(ctx, func(p Pack) error {
		if carried[p.ID] {
			return nil
		}
		return a.checkPack(p)
	})
	if err == nil && len(a.census.LiveBytes) > 0 {
		return a.failf("pack %v has live pages and no account", oldest(a.census.LiveBytes))
	}
	return err
}

func (a *audit) checkPack(p Pack) error {
	if found := a.census.LiveBytes[p.ID]; !a.agrees(found, p.LiveBytes) || p.LiveBytes == 0 || p.LiveBytes > p.Bytes || p.Born > a.of.Number {
		return a.failf("pack has %d live bytes, and its account is %+v", found, p)
	}
	delete(a.census.LiveBytes, p.ID)
	a.addPack(p)
	return nil
}

func (a *audit) addPack(p Pack) {
	a.live[p.ID] = true
	a.totals.Packs++
	a.totals.PackBytes += p.Bytes
	a.totals.LiveBytes += p.LiveBytes
}

func (a *audit) checkBlobs(ctx context.Context) error {
	err := a.Blobs(ctx, func(b Blob) error {
		if found := a.census.BlobRefs[b.ID]; !a.agrees(found, b.Refs) || (b.Refs == 0) != (b.Died != 0) {
			return a.failf("blob has %d references, and its account is %+v", found, b)
		}
		delete(a.census.BlobRefs, b.ID)
		if b.Died != 0 {
			a.deadBlobs[b.ID] = b.Died
			return nil
		}
		a.live[b.ID] = true
		a.totals.Blobs++
		a.totals.BlobBytes += b.Bytes
		return nil
	})
	if err == nil && len(a.census.BlobRefs) > 0 {
		return a.failf("blob %v has references and no account", oldest(a.census.BlobRefs))
	}
	return err
}

func (a *audit) checkDead(ctx context.Context) error {
	err := a.Dead(ctx, func(d Dead) error {
		if a.live[d.ID] || d.Born > d.Died || d.Died > a.of.Number || d.IsBlob && a.deadBlobs[d.ID] != d.Died {
			return a.failf("the dead list is wrong to hold %+v", d)
		}
		delete(a.deadBlobs, d.ID)
		a.totals.DeadObjects++
		a.totals.DeadBytes += d.Bytes
		return nil
	})
	if err == nil && len(a.deadBlobs) > 0 {
		return a.failf("blob %v is dead and not on the dead list", oldest(a.deadBlobs))
	}
	return err
}

func (a *audit) checkCheckpoints(ctx context.Context) error {
	var last Checkpoint
	err := a.Checkpoints(ctx, func(c Checkpoint) error {
		if c.Number <= last.Number || c.Number >= a.of.Number || c.Commit.Seq < last.Commit.Seq {
			return a.failf("checkpoint %d is out of order in the history", c.Number)
		}
		last = c
		return nil
	})
	if err != nil {
		return err
	}
	return a.Archives(ctx, func(base.ArchiveRef) error { return nil })
}

func oldest[V any](m map[base.ObjectID]V) base.ObjectID {
	return slices.MinFunc(slices.Collect(maps.Keys(m)), base.ObjectID.Compare)
}
