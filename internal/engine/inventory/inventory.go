// Package inventory lists a database's packs, chunks and archives into a set that takes a few bytes for each,
// so that the millions of a large database fit in memory. Like any listing, it may lack new objects.
package inventory

import (
	"context"
	"math/bits"
	"path"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/objstore"
)

// Inventory is the names that a listing has shown. It is not safe for concurrent use.
type Inventory struct {
	lineage layout.Lineage
	mu      sync.Mutex // guards words, while they are being listed
	words   map[word]uint64
	asked   map[word]uint64 // of Has
}

// word stands for 64 consecutive IDs.
type word struct {
	epoch  base.Epoch
	part   int32 // the number of a chunk, or one of these:
	number uint64
}

const (
	wholePack = -1 - iota
	wholeMirror
	wholeArchive
)

// Take lists the objects that are named as a lineage names them.
func Take(ctx context.Context, store *objstore.Client, lineage layout.Lineage) (*Inventory, error) {
	v := &Inventory{lineage: lineage, words: make(map[word]uint64), asked: make(map[word]uint64)}
	prefixes := layout.SharedPrefixes(lineage.DB)
	for _, a := range lineage.Ancestors {
		prefixes = append(prefixes, layout.SharedPrefixes(a.DB)...)
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, prefix := range prefixes {
		group.Go(func() error {
			// One listing goes at 8,000 names a second, so many names are worth a listing for each shard.
			first, err := store.List(ctx, prefix, "", objstore.MaxBatch)
			lanes := []string{prefix}
			if len(first) == objstore.MaxBatch {
				lanes = layout.Shards(prefix)
			}
			for _, lane := range lanes[:min(len(lanes), len(first))] {
				group.Go(func() error { return store.Walk(ctx, lane, v.add) })
			}
			return err
		})
	}
	return v, group.Wait()
}

func (v *Inventory) add(page []objstore.Entry) (after string, _ error) {
	for _, entry := range page {
		if at, bit := v.locate(entry.Name); bit != 0 {
			v.mu.Lock()
			v.words[at] |= bit
			v.mu.Unlock()
		}
	}
	return page[len(page)-1].Name, nil
}

// locate returns no bit for a name that is not of the lineage.
func (v *Inventory) locate(name string) (at word, bit uint64) {
	file, chunk, isChunk := strings.Cut(path.Base(name), ".")
	epochText, numberText, _ := strings.Cut(file, "-")
	epoch, _ := strconv.ParseUint(epochText, 16, 32)
	number, _ := strconv.ParseUint(numberText, 16, 64)
	at = word{base.Epoch(epoch), wholePack, number / 64}
	switch {
	case strings.HasSuffix(name, layout.MirrorSuffix):
		at.part = wholeMirror
	case isChunk:
		part, _ := strconv.ParseUint(chunk, 16, 31)
		at.part = int32(part)
	case strings.Contains(name, "/archive/"):
		at.part = wholeArchive
	}
	if _, expected := v.name(at, int(number%64)); name != expected {
		return at, 0
	}
	return at, 1 << (number % 64)
}

func (v *Inventory) name(at word, bit int) (base.ObjectID, string) {
	id := base.ObjectID{Epoch: at.epoch, Number: at.number*64 + uint64(bit)}
	switch at.part {
	case wholePack:
		return id, v.lineage.Pack(id)
	case wholeMirror:
		return id, v.lineage.Mirror(id)
	case wholeArchive:
		return id, v.lineage.Archive(id)
	}
	return id, v.lineage.Chunk(id, int(at.part))
}

// Has reports whether a name was listed.
func (v *Inventory) Has(name string) bool {
	at, bit := v.locate(name)
	v.asked[at] |= bit
	return v.words[at]&bit != 0
}

// All yields each name, and the ID in it, in no order.
func (v *Inventory) All(yield func(base.ObjectID, string) bool) { v.allBut(nil, yield) }

// Unasked is All, less the names that Has has been asked about.
func (v *Inventory) Unasked(yield func(base.ObjectID, string) bool) { v.allBut(v.asked, yield) }

func (v *Inventory) allBut(except map[word]uint64, yield func(base.ObjectID, string) bool) {
	for at, set := range v.words {
		for set &^= except[at]; set != 0; set &= set - 1 {
			if !yield(v.name(at, bits.TrailingZeros64(set))) {
				return
			}
		}
	}
}
