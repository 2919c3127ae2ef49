package exec

import (
	"bytes"
	"cmp"
	"container/heap"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/varvedb/varve/internal/base/codec"
	"github.com/varvedb/varve/internal/sql/spill"
	"github.com/varvedb/varve/internal/sql/value"
)

const (
	blockBytes   = 32 << 10
	maxMergeRuns = 1024
	// sortEntryBytes is a sortEntry, and the slack in its slice.
	sortEntryBytes = 64
)

// sorter is a stable external merge sort of rows by their keys.
type sorter struct {
	memory charge
	disk   scratch
	width  int

	// top, unless it is 0, says that only so many of the first rows are wanted.
	top    int64
	cutoff *string // no later row with this key or above can be among those

	entries []sortEntry
	rows    rowList // of the entries, in the order that they came. Its arena has their keys too.

	runs         []run // in the order that they were written
	largestBlock int
}

type sortEntry struct {
	prefix uint64 // of the key, which settles most comparisons without following a pointer
	key    string
	row    int
}

// run is a sorted sequence of records: | key length | key | row length | packed row |
type run []spill.Block

func newSorter(x *execution, width int) *sorter {
	return &sorter{memory: charge{x: x}, width: width, rows: rowList{width: width}}
}

func (s *sorter) wants(key []byte) bool { return s.cutoff == nil || string(key) < *s.cutoff }

// add keeps copies of a key and a row.
func (s *sorter) add(key []byte, row []value.Value) error {
	bytes := sortEntryBytes + int64(len(key)) + rowBytes(row)
	fits, err := s.memory.tryAdd(bytes)
	if !fits && err == nil {
		err = s.writeRun()
		if err == nil {
			err = s.memory.add(bytes)
		}
	}
	if err != nil {
		return err
	}
	var prefix [8]byte
	copy(prefix[:], key)
	s.entries = appendDoubling(s.entries, sortEntry{binary.BigEndian.Uint64(prefix[:]), s.rows.arena.Keep(value.Bytes(key)).Text(), len(s.entries)})
	s.rows.add(row)
	if s.top > 0 && int64(len(s.entries)) > 2*s.top {
		s.keepTop()
	}
	return nil
}

func (s *sorter) sortEntries() {
	slices.SortFunc(s.entries, func(a, b sortEntry) int {
		if a.prefix != b.prefix {
			return cmp.Compare(a.prefix, b.prefix)
		}
		return cmp.Or(strings.Compare(a.key, b.key), cmp.Compare(a.row, b.row))
	})
}

// keepTop drops the later half of the rows. That costs as little as a heap would, and keeps the sort stable.
func (s *sorter) keepTop() {
	s.sortEntries()
	kept := rowList{width: s.width}
	for _, e := range s.entries[s.top:] {
		s.memory.used -= sortEntryBytes + int64(len(e.key)) + rowBytes(s.rows.at(e.row))
	}
	s.entries = slices.Delete(s.entries, int(s.top), len(s.entries))
	for i, e := range s.entries {
		kept.add(s.rows.at(e.row))
		s.entries[i].key, s.entries[i].row = kept.arena.Keep(value.Text(e.key)).Text(), i
	}
	s.rows, s.cutoff = kept, new(s.entries[s.top-1].key)
}

// writeRun moves the rows that are in memory to disk.
func (s *sorter) writeRun() error {
	if len(s.entries) == 0 {
		return nil
	}
	s.sortEntries()
	w := runWriter{sorter: s, to: &s.disk}
	var packed []byte
	for _, e := range s.entries {
		packed = s.disk.pack(packed[:0], s.rows.at(e.row))
		if err := w.add(value.Text(e.key).Bytes(), packed); err != nil {
			return err
		}
	}
	clear(s.entries)
	s.entries, s.rows, s.memory.used = s.entries[:0], rowList{width: s.width}, 0
	return w.finish()
}

// each visits the rows in order. It may be called once. Neither argument of visit outlasts the call.
func (s *sorter) each(visit func(key []byte, row []value.Value) error) error {
	if s.runs == nil {
		s.sortEntries()
		for _, e := range s.entries {
			if err := s.memory.x.step(); err != nil {
				return err
			}
			if err := visit(value.Text(e.key).Bytes(), s.rows.at(e.row)); err != nil {
				return err
			}
		}
		return nil
	}
	if err := s.prepareMerge(); err != nil {
		return err
	}
	var row []value.Value
	return s.merge(s.runs, func(key, packed []byte) (err error) {
		row, err = s.disk.unpack(row[:0], packed)
		if err != nil {
			return err
		}
		return visit(key, row)
	})
}

// prepareMerge merges runs until a block of each fits in memory at once.
func (s *sorter) prepareMerge() error {
	if err := s.writeRun(); err != nil {
		return err
	}
	fanIn := int(min(max(s.memory.reserved/int64(s.largestBlock), 2), maxMergeRuns))
	s.entries = nil
	s.memory.release()
	if err := s.memory.add(int64(min(fanIn, len(s.runs)) * s.largestBlock)); err != nil {
		return err
	}
	for len(s.runs) > fanIn {
		if err := s.mergePass(fanIn); err != nil {
			return err
		}
	}
	return nil
}

func (s *sorter) mergePass(fanIn int) error {
	var next scratch
	defer next.close()
	runs := s.runs
	s.runs = nil
	for some := range slices.Chunk(runs, fanIn) {
		w := runWriter{sorter: s, to: &next}
		if err := s.merge(some, w.add); err != nil {
			return err
		}
		if err := w.finish(); err != nil {
			return err
		}
	}
	s.disk.file, next.file = next.file, s.disk.file
	return nil
}

func (s *sorter) merge(runs []run, visit func(key, packed []byte) error) error {
	var readers mergeHeap
	for i, blocks := range runs {
		r := &runReader{rest: blocks, position: i, in: codec.NewReader(nil)}
		if _, err := r.next(s.disk.file); err != nil { // no run is empty
			return err
		}
		heap.Push(&readers, r)
	}
	for len(readers) > 0 {
		if err := s.memory.x.step(); err != nil {
			return err
		}
		r := readers[0]
		if err := visit(r.key, r.packed); err != nil {
			return err
		}
		switch more, err := r.next(s.disk.file); {
		case err != nil:
			return err
		case more:
			heap.Fix(&readers, 0)
		default:
			heap.Pop(&readers)
		}
	}
	return nil
}

// close empties the sorter, which may then be used again. It does nothing to a nil sorter.
func (s *sorter) close() {
	if s != nil {
		s.memory.release()
		s.disk.close()
		*s = sorter{memory: s.memory, width: s.width, rows: rowList{width: s.width}}
	}
}

type runWriter struct {
	sorter *sorter
	to     *scratch
	blocks run
	buf    []byte
}

func (w *runWriter) add(key, packed []byte) error {
	w.buf = codec.AppendBytes(codec.AppendBytes(w.buf, key), packed)
	if int64(len(w.buf)) < min(blockBytes, w.sorter.memory.x.operatorBytes()) {
		return nil
	}
	return w.flush()
}

func (w *runWriter) flush() error {
	if len(w.buf) == 0 {
		return nil
	}
	block, err := w.to.write(w.sorter.memory.x, w.buf)
	w.blocks, w.buf = append(w.blocks, block), w.buf[:0]
	w.sorter.largestBlock = max(w.sorter.largestBlock, block.Bytes)
	return err
}

func (w *runWriter) finish() error {
	err := w.flush()
	w.sorter.runs = append(w.sorter.runs, w.blocks)
	return err
}

type runReader struct {
	rest        run
	position    int // among the runs, which breaks ties
	block       []byte
	in          *codec.Reader
	key, packed []byte
}

func (r *runReader) next(file *spill.File) (more bool, err error) {
	if r.in.Len() == 0 {
		if len(r.rest) == 0 {
			return false, nil
		}
		r.block, err = file.Read(r.rest[0], r.block)
		if err != nil {
			return false, err
		}
		r.rest, r.in = r.rest[1:], codec.NewReader(r.block)
	}
	r.key, r.packed = r.in.Bytes(), r.in.Bytes()
	return true, r.in.Err()
}

// mergeHeap implements heap.Interface.
type mergeHeap []*runReader

func (h mergeHeap) Len() int      { return len(h) }
func (h mergeHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *mergeHeap) Push(r any)   { *h = append(*h, r.(*runReader)) }

func (h mergeHeap) Less(i, j int) bool {
	return cmp.Or(bytes.Compare(h[i].key, h[j].key), h[i].position-h[j].position) < 0
}

func (h *mergeHeap) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}
