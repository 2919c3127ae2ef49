package checkpoint_test

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/kv"
)

const rowBytes = 200

// catalog is a table of rows with one secondary index, and the traffic on it.
// It knows what every row should hold.
type catalog struct {
	rng      *rand.Rand
	loaded   int      // the rows that are updated; later ones are appended
	versions []uint16 // by row
}

func newCatalog(rows int) *catalog {
	return &catalog{rng: rand.New(rand.NewPCG(1, 2)), loaded: rows, versions: make([]uint16, rows)}
}

func rowKey(row int) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 12), "row/"...), uint64(row))
}

// rowValue is half noise, so it compresses to about half.
func (c *catalog) rowValue(row int) kv.Value {
	const filler = "licensed for editorial use; not for resale; credit the photographer and the archive in all copies "
	noise := rand.NewPCG(uint64(row), uint64(c.versions[row]))
	v := append(make([]byte, 1, rowBytes+8), filler...)
	for len(v) < rowBytes {
		v = binary.LittleEndian.AppendUint64(v, noise.Uint64())
	}
	if *benchImages > 0 && row%*benchImages == 0 {
		id := base.ObjectID{Epoch: 1 << 20, Number: uint64(row)}
		return kv.NewValue(v[1:rowBytes], base.BlobRef{ID: id, Bytes: 1 << 20, Sums: []uint64{id.Number * 0x9e3779b97f4a7c15}})
	}
	return v[:rowBytes]
}

func indexEntry(column uint64, row int) kv.Write {
	key := binary.BigEndian.AppendUint64(append(make([]byte, 0, 20), "idx/"...), column)
	return kv.Write{Key: binary.BigEndian.AppendUint64(key, uint64(row)), Value: kv.NewValue(nil)}
}

// load returns the rows from, up to but not including to, and as many index entries.
func (c *catalog) load(from, to int) (b kv.Batch) {
	step := math.MaxUint64 / uint64(c.loaded)
	for i := from; i < to; i++ {
		b.Writes = append(b.Writes, indexEntry(uint64(i)*step+c.rng.Uint64N(step), c.rng.IntN(c.loaded)))
	}
	for row := from; row < to; row++ {
		b.Writes = append(b.Writes, kv.Write{Key: rowKey(row), Value: c.rowValue(row)})
	}
	return b
}

// zipf draws a row with skew 0.99. The hot rows are scattered over the table.
func (c *catalog) zipf() int {
	const e = 1 - 0.99
	rank := math.Pow((math.Pow(float64(c.loaded), e)-1)*c.rng.Float64()+1, 1/e)
	return int(uint64(rank) * 2654435761 % uint64(c.loaded))
}

// commits returns n commits, merged. Each updates a row drawn by Zipf's law and
// one drawn evenly, appends a row, and adds an index entry at a random place.
func (c *catalog) commits(n int) (b kv.Batch) {
	rows := make([]int, 0, 3*n)
	for range n {
		rows = append(rows, c.zipf(), c.rng.IntN(c.loaded), len(c.versions))
		b.Writes = append(b.Writes, indexEntry(c.rng.Uint64(), len(c.versions)))
		c.versions = append(c.versions, 0)
	}
	slices.SortFunc(b.Writes, func(x, y kv.Write) int { return bytes.Compare(x.Key, y.Key) })
	slices.Sort(rows)
	for _, row := range slices.Compact(rows) {
		c.versions[row]++
		b.Writes = append(b.Writes, kv.Write{Key: rowKey(row), Value: c.rowValue(row)})
	}
	return b
}
