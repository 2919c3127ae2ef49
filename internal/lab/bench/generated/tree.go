// Package generated tests Varve at terabytes on a small disk. It adds to a database a tree whose
// packs are never stored: the simulated store computes each page when it is asked for. All
// that is written afterwards is stored as usual, and a node cannot tell the two apart.
//
// A parent must be computed without computing its descendants. So everything in a btree.Root
// follows from a page's number: the entries of an index are all of one size, the pages of a
// level are padded to one length, and the padding decides the checksum. See journal/terabytes.md.
package generated

import (
	"encoding/binary"
	"sort"

	"github.com/klauspost/compress/zstd"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/codec"
	"github.com/varvedb/varve/internal/engine/btree"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/pack"
	"github.com/varvedb/varve/internal/engine/page"
)

// Index is the contents of a table or of a secondary index.
type Index struct {
	Entries int64
	// Key and Value give entry i, from 0, in key order. Every entry has the same size, key and value together.
	Key   func(i int64) []byte
	Value func(i int64) kv.Value
}

func (x Index) entry(i int64) kv.Write { return kv.Write{Key: x.Key(i), Value: x.Value(i)} }

// These are what a load in key order gives with the tree's default shape.
const (
	leafBytes = 16 << 10
	fanOut    = 140
)

// A series is pages of one level that are padded to one length, and lie in order in packs of their own.
type series struct {
	level      int
	first      int64 // the number of its first page within the level
	pages      int64
	blockBytes int
	firstPack  uint64

	// Only for leaves:
	index          Index
	entriesPerLeaf int64
	entryBytes     int64
}

// slotBytes is the room that a page takes in a pack, with its length.
func (s *series) slotBytes() int64 {
	return int64(len(binary.AppendUvarint(nil, uint64(s.blockBytes))) + s.blockBytes)
}

func (s *series) pagesPerPack() int64 { return pack.DefaultBytes/s.slotBytes() + 1 }
func (s *series) packs() uint64       { return uint64((s.pages-1)/s.pagesPerPack() + 1) }

// generatedTree is the plan of a tree. It is safe for concurrent use.
type generatedTree struct {
	epoch  base.Epoch
	series []*series // one for each index, and then one for each level above
	packs  uint64    // their numbers start at 1
}

// newTree plans the tree of some indexes, which are in key order and not empty.
func newTree(epoch base.Epoch, indexes []Index) *generatedTree {
	t := &generatedTree{epoch: epoch}
	var pages int64
	for _, index := range indexes {
		sample := index.entry(0)
		s := &series{first: pages, index: index, entryBytes: int64(len(sample.Key) + len(sample.Value))}
		s.entriesPerLeaf = int64(max(leafBytes/page.EntryBytes(sample), 1))
		s.pages = (index.Entries-1)/s.entriesPerLeaf + 1
		t.add(s)
		pages += s.pages
	}
	for level := 1; pages > 1; level++ {
		pages = (pages-1)/fanOut + 1
		t.add(&series{level: level, pages: pages})
	}
	return t
}

// add gives a series its length, from samples and with a margin, and its packs.
func (t *generatedTree) add(s *series) {
	const samples = 64
	t.series = append(t.series, s)
	longest := 0
	for i := range int64(samples) {
		longest = max(longest, len(t.encode(s, s.first+s.pages*i/samples)))
	}
	// Among 8,000 interior pages, some were a fifth longer than any sample. No leaf exceeds its size uncompressed.
	const headerBytes = 64
	planned := longest + longest/3
	if s.level == 0 {
		planned = min(longest+longest/8, max(longest, leafBytes+headerBytes))
	}
	s.blockBytes, s.firstPack = paddedLength(planned), t.packs+1
	t.packs += s.packs()
}

func (t *generatedTree) seriesOf(level int, number int64) *series {
	for _, s := range t.series {
		if s.level == level && number < s.first+s.pages {
			return s
		}
	}
	return nil
}

func (t *generatedTree) root() btree.Root { return t.describe(t.series[len(t.series)-1], 0) }

// leavesUnder returns the leaves of a page's subtree: from, up to but not including to.
func leavesUnder(level int, number int64) (from, to int64) {
	from, to = number, number+1
	for range level {
		from, to = from*fanOut, to*fanOut
	}
	return from, to
}

// entriesIn returns the entries of a series of leaves that some leaves hold.
func (s *series) entriesIn(fromLeaf, toLeaf int64) (from, to int64) {
	entryAt := func(leaf int64) int64 { return min(max(leaf-s.first, 0)*s.entriesPerLeaf, s.index.Entries) }
	return entryAt(fromLeaf), entryAt(toLeaf)
}

func (s *series) serial(number int64) uint64 { return uint64(number)<<8 | uint64(s.level) }

// describe returns what a page's parent says of it, without computing the page.
func (t *generatedTree) describe(s *series, number int64) btree.Root {
	packs, slot := (number-s.first)/s.pagesPerPack(), (number-s.first)%s.pagesPerPack()
	root := btree.Root{Level: s.level, Page: pack.Pointer{
		Pack:   base.ObjectID{Epoch: t.epoch, Number: s.firstPack + uint64(packs)},
		Offset: uint32(packHeaderBytes + (slot+1)*s.slotBytes() - int64(s.blockBytes)),
		Length: uint32(s.blockBytes),
		Sum:    plannedSum(s.blockBytes, s.serial(number)),
	}}
	for _, leaves := range t.series {
		if leaves.level == 0 {
			from, to := leaves.entriesIn(leavesUnder(s.level, number))
			root.Keys += to - from
			root.Bytes += (to - from) * leaves.entryBytes
		}
	}
	return root
}

// encode returns a page's block, without its padding.
func (t *generatedTree) encode(s *series, number int64) []byte {
	var entries []kv.Write
	if s.level == 0 {
		for i, to := s.entriesIn(number, number+1); i < to; i++ {
			entries = append(entries, s.index.entry(i))
		}
		_, block := page.Encode(page.Leaf, 0, entries, nil)
		return asZstd(block)
	}
	for child := number * fanOut; child < (number+1)*fanOut; child++ {
		below := t.seriesOf(s.level-1, child)
		if below == nil {
			break
		}
		leaf, _ := leavesUnder(below.level, child)
		leaves := t.seriesOf(0, leaf)
		first, _ := leaves.entriesIn(leaf, leaf)
		entries = append(entries, kv.Write{Key: leaves.index.Key(first), Value: btree.AppendRoot(nil, t.describe(below, child))})
	}
	_, block := page.Encode(page.Interior, s.level, entries, nil)
	return asZstd(block)
}

// thorough codes bytes by their frequency even where it finds no repeats, which the node's compressor does not.
// It is first used here, since it then makes a channel, and one made under testing/synctest would belong to that test.
var (
	thorough, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
		zstd.WithAllLitEntropyCompression(true), zstd.WithWindowSize(128<<10), zstd.WithEncoderConcurrency(4))
	_ = thorough.EncodeAll([]byte{0}, nil)
)

// asZstd compresses a block that codec.Compress gave up on. That makes room for padding, and keeps it near the samples' length.
func asZstd(block []byte) []byte {
	const methodZstd = 1
	if block[0] == methodZstd {
		return block
	}
	_, lengthBytes := binary.Uvarint(block[1:])
	return thorough.EncodeAll(block[1+lengthBytes:], append([]byte{methodZstd}, block[1:][:lengthBytes]...))
}

var packHeaderBytes = int64(len(pack.Format.Begin(0)))

// pagesOf returns the pages in a pack: from, up to but not including to.
func (t *generatedTree) pagesOf(packNumber uint64) (s *series, from, to int64) {
	s = t.series[sort.Search(len(t.series), func(i int) bool { return t.series[i].firstPack > packNumber })-1]
	from = s.first + int64(packNumber-s.firstPack)*s.pagesPerPack()
	return s, from, min(from+s.pagesPerPack(), s.first+s.pages)
}

func (t *generatedTree) packInfo(number uint64) pack.Info {
	s, from, to := t.pagesOf(number)
	return pack.Info{
		ID:    base.ObjectID{Epoch: t.epoch, Number: number},
		Bytes: (to-from)*s.slotBytes() + codec.EnvelopeBytes, PageBytes: (to - from) * int64(s.blockBytes),
	}
}

// read returns the bytes of a pack from start up to end, which are within it. It computes only the pages there.
func (t *generatedTree) read(number uint64, start, end int64) ([]byte, error) {
	s, from, to := t.pagesOf(number)
	// The envelope's checksum covers the whole pack.
	whole := end > packHeaderBytes+(to-from)*s.slotBytes()
	data, dataOffset := pack.Format.Begin(0), int64(0)
	if !whole {
		to = from + (end-packHeaderBytes+s.slotBytes()-1)/s.slotBytes()
		if skipped := (start - packHeaderBytes) / s.slotBytes(); skipped > 0 {
			from, data, dataOffset = from+skipped, nil, packHeaderBytes+skipped*s.slotBytes()
		}
	}
	for n := from; n < to; n++ {
		block, err := pad(t.encode(s, n), s.blockBytes, s.serial(n))
		if err != nil {
			return nil, err
		}
		data = codec.AppendBytes(data, block)
	}
	if whole {
		data = codec.End(data)
	}
	return data[start-dataOffset : end-dataOffset], nil
}
