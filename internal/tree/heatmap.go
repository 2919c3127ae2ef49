package tree

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/varvedb/varve/internal/cache"
	"github.com/varvedb/varve/internal/codec"
	"github.com/varvedb/varve/internal/kv"
)

var heatFormat = codec.Format{Magic: "VHOT", Version: 1}

// maxHeatMapBytes is enough for ten million scattered leaves. Keys beyond it are cold.
const maxHeatMapBytes = 128 << 20

// HeatMap says which keys are worth caching. It names keys, not pages: the
// hottest pages are those that each checkpoint replaces. It is a list of steps,
//
//	| heat u8 | bytes shared with the key before, uvarint | length uvarint | rest of the key |
//
// each of which holds from its key up to the next. Before the first, all is cold.
type HeatMap struct {
	steps []byte
	key   []byte // of the last step
	heat  byte
}

// A step's heat is that of its leaves, plus one if their parents are cached too.
// So zero is "not worth a visit", and 1+cache.Cold is "the upper levels only".
const unvisited = 0

func visited(h cache.Heat) byte { return 1 + byte(h) }

// set gives a heat to every key from start on. Calls must come in key order.
func (m *HeatMap) set(start []byte, heat byte) {
	if len(m.steps) > maxHeatMapBytes {
		heat = unvisited
	}
	if heat == m.heat {
		return
	}
	shared := kv.SharedBytes(m.key, start)
	m.steps = codec.AppendBytes(binary.AppendUvarint(append(m.steps, heat), uint64(shared)), start[shared:])
	m.key, m.heat = start, heat
}

// Encode returns the map as an object: an envelope around its steps, compressed.
func (m HeatMap) Encode() []byte { return codec.End(codec.Compress(heatFormat.Begin(0), m.steps)) }

// DecodeHeatMap checks and decodes what Encode returned.
func DecodeHeatMap(data []byte) (HeatMap, error) {
	block, err := heatFormat.Open(data)
	if err != nil {
		return HeatMap{}, err
	}
	steps, err := codec.Decompress(block, maxHeatMapBytes+4*kv.MaxKeyBytes)
	if err != nil {
		return HeatMap{}, err
	}
	m := HeatMap{steps: steps}
	c := m.cursor()
	for c.more {
		c.advance()
	}
	return m, c.steps.Err()
}

// heatCursor reads a map once, from left to right.
type heatCursor struct {
	steps    *codec.Reader
	heat     byte // of the keys before nextKey
	nextKey  []byte
	nextHeat byte
	more     bool // whether there is a next step
}

func (m HeatMap) cursor() *heatCursor {
	c := &heatCursor{steps: codec.NewReader(m.steps)}
	c.advance()
	return c
}

func (c *heatCursor) advance() {
	if c.heat, c.more = c.nextHeat, c.steps.Len() > 0; !c.more {
		return
	}
	c.nextHeat = byte(c.steps.UvarintUpTo(uint64(visited(cache.Hot))))
	shared := c.steps.UvarintUpTo(uint64(len(c.nextKey)))
	if c.nextKey = append(c.nextKey[:shared], c.steps.Bytes()...); len(c.nextKey) > kv.MaxKeyBytes {
		c.steps.Fail(errors.New("key is too long"))
	}
}

// hottest returns the greatest heat in span, which must be after those asked about before.
func (c *heatCursor) hottest(span kv.Span) byte {
	for c.more && bytes.Compare(c.nextKey, span.Start) <= 0 {
		c.advance()
	}
	heat := c.heat
	for c.more && span.EndsAfter(c.nextKey) {
		c.advance()
		heat = max(heat, c.heat)
	}
	return heat
}
