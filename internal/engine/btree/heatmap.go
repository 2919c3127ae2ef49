package btree

import (
	"bytes"
	"encoding/binary"
	"errors"
	"iter"

	"github.com/varvedb/varve/internal/base/codec"
	"github.com/varvedb/varve/internal/engine/cache"
	"github.com/varvedb/varve/internal/engine/kv"
)

// Version 1 has no filters or rows, and does not tell Reused from Warm.
var (
	heatFormat      = codec.Format{Magic: "VHOT", Version: 2, Oldest: 1}
	plainHeatFormat = codec.Format{Magic: "VHOT", Version: 1}
)

// maxHeatMapBytes is enough for ten million scattered leaves or rows. Keys beyond it are cold.
const maxHeatMapBytes = 128 << 20

// HeatMap says which keys are worth caching. It names keys, not pages: the
// hottest pages are those that each checkpoint replaces. It is a list of steps:
//
//	| kind<<4 | heat u8 | bytes shared with the key before, uvarint | length uvarint | rest of the key |
//
// A run holds from its key up to the next run's, and before the first all is cold. Runs and
// filters come first, in key order, and then the rows, in key order again.
type HeatMap struct {
	steps []byte
	key   []byte // of the last step
	heat  byte   // of the last run
	plain bool   // it keeps to version 1
}

type stepKind byte

const (
	runStep    stepKind = iota
	filterStep          // the leaf that this key belongs to has its filter cached
	rowStep             // this key's row is cached apart from its page
)

// A run's heat is that of its leaves, plus one if their parents are cached too.
// So zero is "not worth loading", and 1+cache.Cold is "the upper levels only".
const noHeat = 0

func stepHeat(h cache.Heat) byte { return 1 + byte(h) }

// storedHeats maps the heat of a step to its stored form, and back: Reused came after Hot had its number.
var storedHeats = [...]byte{noHeat, 1, 2, 4, 3}

// set gives a heat to every key from start on. Calls must come in key order.
func (m *HeatMap) set(start []byte, heat byte) {
	if len(m.steps) > maxHeatMapBytes {
		heat = noHeat
	} else if m.plain && heat == stepHeat(cache.Reused) {
		heat = stepHeat(cache.Warm)
	}
	if heat != m.heat {
		m.heat = heat
		m.appendStep(runStep, start, heat)
	}
}

// add records a filter, after set has recorded its leaf, or a row, after all the rest.
func (m *HeatMap) add(kind stepKind, key []byte, heat byte) {
	if len(m.steps) <= maxHeatMapBytes {
		m.appendStep(kind, key, heat)
	}
}

func (m *HeatMap) appendStep(kind stepKind, key []byte, heat byte) {
	shared := kv.SharedBytes(m.key, key)
	m.steps = binary.AppendUvarint(append(m.steps, byte(kind)<<4|storedHeats[heat]), uint64(shared))
	m.steps, m.key = codec.AppendBytes(m.steps, key[shared:]), key
}

// Encode returns the map as an object: an envelope around its steps, compressed.
func (m HeatMap) Encode() []byte {
	format := heatFormat
	if m.plain {
		format = plainHeatFormat
	}
	return codec.End(codec.Compress(format.Begin(0), m.steps))
}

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
	heat     byte // of the run that holds just before nextKey
	nextKind stepKind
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
	if c.nextKind == runStep {
		c.heat = c.nextHeat
	}
	c.more = c.steps.Len() > 0
	if !c.more {
		return
	}
	first := c.steps.Byte()
	kind, heat := stepKind(first>>4), int(first&15)
	shared := c.steps.UvarintUpTo(uint64(len(c.nextKey)))
	c.nextKey = append(c.nextKey[:shared], c.steps.Bytes()...)
	if kind > rowStep || heat >= len(storedHeats) || len(c.nextKey) > kv.MaxKeyBytes {
		c.steps.Fail(errors.New("step is of no known kind, or its key is too long"))
		return
	}
	c.nextKind, c.nextHeat = kind, storedHeats[heat]
}

// spanHeat is what a map says of a span: the greatest heat of its leaves, and of their filters.
type spanHeat struct{ pages, filters byte }

func (h spanHeat) hottest() byte { return max(h.pages, h.filters) }

func (c *heatCursor) beforeRows() bool { return c.more && c.nextKind != rowStep }

// over reads a span, which must be after those asked about before.
func (c *heatCursor) over(span kv.Span) spanHeat {
	for ; c.beforeRows(); c.advance() {
		if order := bytes.Compare(c.nextKey, span.Start); order > 0 || order == 0 && c.nextKind == filterStep {
			break
		}
	}
	heat := spanHeat{pages: c.heat}
	for ; c.beforeRows() && span.EndsAfter(c.nextKey); c.advance() {
		if c.nextKind == runStep {
			heat.pages = max(heat.pages, c.nextHeat)
		} else {
			heat.filters = max(heat.filters, c.nextHeat)
		}
	}
	return heat
}

// rows yields in order the keys of the rows that have a given heat.
func (m HeatMap) rows(heat cache.Heat) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for c := m.cursor(); c.more; c.advance() {
			if c.nextKind == rowStep && c.nextHeat == stepHeat(heat) && !yield(bytes.Clone(c.nextKey)) {
				return
			}
		}
	}
}
