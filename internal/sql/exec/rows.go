package exec

import (
	"slices"
	"sort"

	"github.com/varvedb/varve/internal/sql/spill"
	"github.com/varvedb/varve/internal/sql/value"
)

// Rows is a list of rows of one width, which can be read at any position even as it grows.
// The pages that come after its share of memory is used up are kept on disk.
type Rows struct {
	memory charge
	disk   scratch
	width  int
	count  int

	pages     []page
	open      page // the last, which is not yet in pages
	openBytes int64
	spilling  bool
	arena     value.Arena // of the strings in the pages that are in memory
}

type page struct {
	first  int           // the position of its first row
	values []value.Value // nil if it is on disk
	block  spill.Block
}

func newRows(x *execution, width int) *Rows { return &Rows{memory: charge{x: x}, width: width} }

// Add appends a copy of a row.
func (r *Rows) Add(row []value.Value) (err error) {
	bytes := rowBytes(row)
	if !r.spilling {
		var fits bool
		fits, err = r.memory.tryAdd(bytes)
		r.spilling = !fits
	}
	if r.spilling && err == nil {
		err = r.memory.add(bytes)
	}
	if err != nil {
		return err
	}
	r.open.values, r.openBytes = r.arena.AppendUnpinned(r.open.values, row...), r.openBytes+bytes
	r.count++
	if r.openBytes < r.pageBytes() {
		return nil
	}
	return r.closePage()
}

// pageBytes is how much memory the rows of the next page may take. Small pages suit a search,
// but each leaves a header in memory, so they double as the list outgrows what it could index.
func (r *Rows) pageBytes() int64 {
	const first, sharePerPage, mostDoublings = 16 << 10, 512, 16
	share := r.memory.x.operatorBytes()
	doublings := int64(len(r.pages)) / (share/sharePerPage + 1)
	return min(first<<min(doublings, mostDoublings), share)
}

func (r *Rows) closePage() (err error) {
	const headerBytes = 80
	full, freed := r.open, int64(0)
	r.open = page{first: r.count, values: make([]value.Value, 0, len(full.values))}
	if r.spilling {
		full.block, err = r.disk.write(r.memory.x, r.disk.pack(nil, full.values))
		full.values, r.arena, freed = nil, value.Arena{}, r.openBytes
	}
	r.pages, r.openBytes = append(r.pages, full), 0
	if err != nil {
		return err
	}
	return r.memory.add(headerBytes - freed)
}

// Each visits the rows in order. It returns visit's error as it is. The rows must not be modified.
func (r *Rows) Each(visit func(row []value.Value) error) error { return r.between(0, r.count, visit) }

func (r *Rows) between(start, end int, visit func(row []value.Value) error) error {
	c := cursor{rows: r}
	for i := start; i < end; i++ {
		row, err := c.at(i)
		if err != nil {
			return err
		}
		if err := visit(row); err != nil {
			return err
		}
	}
	return nil
}

// Close empties the list, which may then be used again with new cursors. It does nothing to a nil list.
func (r *Rows) Close() {
	if r != nil {
		r.memory.release()
		r.disk.close()
		clear(r.open.values)
		*r = Rows{memory: r.memory, width: r.width, open: page{values: r.open.values[:0]}}
	}
}

// cursor reads Rows, and is quickest if it moves little.
type cursor struct {
	rows       *Rows
	first, end int
	values     []value.Value
}

// at returns a row, which stays valid until the list is closed.
func (c *cursor) at(i int) ([]value.Value, error) {
	if err := c.rows.memory.x.step(); err != nil {
		return nil, err
	}
	if i < c.first || i >= c.end {
		if err := c.load(i); err != nil {
			return nil, err
		}
	}
	width := c.rows.width
	return slices.Clip(c.values[(i-c.first)*width:][:width]), nil
}

func (c *cursor) load(i int) error {
	r := c.rows
	if i >= r.open.first {
		c.first, c.end, c.values = r.open.first, r.count, r.open.values
		return nil
	}
	p := r.pages[sort.Search(len(r.pages), func(n int) bool { return r.pages[n].first > i })-1]
	if p.values == nil {
		data, err := r.disk.file.Read(p.block, nil)
		if err == nil {
			p.values, err = r.disk.unpack(make([]value.Value, 0, len(c.values)), data)
		}
		if err != nil {
			return err
		}
	}
	c.first, c.end, c.values = p.first, p.first+len(p.values)/r.width, p.values
	return nil
}
