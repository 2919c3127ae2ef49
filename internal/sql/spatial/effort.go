package spatial

import (
	"strings"

	"github.com/peterstace/simplefeatures/geom"
	"github.com/peterstace/simplefeatures/rtree"

	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// The library can neither be interrupted nor count its memory. So what it would take is estimated first.
const (
	// maxNearPairs is about a second's work.
	maxNearPairs = 4 << 20
	// crossingBytes is what a relation keeps for two segments that meet, and parsedPointBytes what a parser makes of a point.
	crossingBytes, parsedPointBytes = 512, 256
)

// nearPairs counts the pairs of segments whose boxes overlap, each of which the library compares. It refuses too many.
func nearPairs(shapes ...geom.Geometry) (pairs int64) {
	var boxes []rtree.BulkItem
	for _, line := range linesOf(geom.NewGeometryCollection(shapes).AsGeometry()) {
		points := line.Coordinates()
		for i := 1; i < points.Length(); i++ {
			if p, q := points.GetXY(i-1), points.GetXY(i); p != q {
				box := rtree.Box{MinX: min(p.X, q.X), MinY: min(p.Y, q.Y), MaxX: max(p.X, q.X), MaxY: max(p.Y, q.Y)}
				boxes = append(boxes, rtree.BulkItem{Box: box, RecordID: len(boxes)})
			}
		}
	}
	tree := rtree.BulkLoad(boxes)
	for _, segment := range boxes {
		tree.RangeSearch(segment.Box, func(other int) error {
			if other > segment.RecordID {
				pairs++
			}
			return nil
		})
		if pairs > maxNearPairs {
			sqlerr.Abort(sqlerr.TooLarge.New("The geometry is too intricate: over %d pairs of its segments lie across each other's bounds", maxNearPairs))
		}
	}
	return pairs
}

func linesOf(g geom.Geometry) (lines []geom.LineString) {
	for _, part := range g.Dump() {
		if line, ok := part.AsLineString(); ok {
			lines = append(lines, line)
		} else if polygon, ok := part.AsPolygon(); ok {
			lines = append(lines, polygon.DumpRings()...)
		}
	}
	return lines
}

func (c call) afford(bytes int64) {
	if err := c.Afford(bytes); err != nil {
		sqlerr.Abort(err)
	}
}

// overlaid is pair, for a function that cuts each shape wherever the other crosses it.
func (c call) overlaid() (a, b geom.Geometry) {
	a, b = c.pair()
	c.afford(crossingBytes * nearPairs(a, b))
	return a, b
}

// source returns the first argument, once it is safe to parse. The library's parsers recurse, and that of GeoJSON reads a text again at each level.
func (c call) source(open, close rune) string {
	text, depth := c.Text(0), 0
	for _, r := range text {
		if r == close {
			depth = max(0, depth-1)
		} else if r == open {
			depth++
		}
		if depth > maxNesting {
			invalid("it is nested too deeply")
		}
	}
	c.afford(parsedPointBytes * int64(strings.Count(text, ",")))
	return text
}
