package spatial

import (
	"slices"
	"strings"

	"github.com/peterstace/simplefeatures/geom"

	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// This file puts shapes together, and takes them apart.

func point(x, y float64) geom.Geometry { return geom.XY{X: x, Y: y}.AsPoint().AsGeometry() }

func anyGeometry(g geom.Geometry) (geom.Geometry, bool) { return g, true }

func lineThrough(points []geom.Point) geom.LineString {
	return geom.NewLineString(geom.NewMultiPoint(points).Coordinates())
}

// madeOf returns a constructor, whose arguments must be of one kind. As in MySQL, their SRIDs are dropped.
func madeOf[Part any, Whole interface{ AsGeometry() geom.Geometry }](as func(geom.Geometry) (Part, bool), join func([]Part) Whole) func(call) any {
	return func(c call) any {
		parts := make([]Part, c.Len())
		for i := range parts {
			s, ok := c.shape(i), false
			if parts[i], ok = as(s.Geometry); !ok {
				unexpected(s)
			}
		}
		return shape{Geometry: join(parts).AsGeometry()}
	}
}

func sameSystem(a, b shape) {
	if a.srid != b.srid {
		sqlerr.Abort(errDifferentSystems.New("The geometries have different SRIDs: %d and %d", a.srid, b.srid))
	}
}

func unexpected(s shape) {
	sqlerr.Abort(errWrongType.New("A geometry is of the unexpected type %s", typeName(s.Geometry)))
}

func typeName(g geom.Geometry) string {
	if g.IsGeometryCollection() {
		return "GEOMCOLLECTION"
	}
	return strings.ToUpper(g.Type().String())
}

func ofShape(f func(shape) any) func(call) any {
	return func(c call) any { return f(c.shape(0)) }
}

func dimension(s shape) any {
	if s.IsEmpty() {
		return nil
	}
	return s.Dimension()
}

func isClosed(s shape) any {
	if !s.IsLineString() && !s.IsMultiLineString() {
		return nil
	}
	return !slices.ContainsFunc(s.Dump(), func(line geom.Geometry) bool { return !line.MustAsLineString().IsClosed() })
}

// partsOf lists one kind of part, or returns false for a geometry that is of another type.
type partsOf func(geom.Geometry) ([]geom.Geometry, bool)

func points(g geom.Geometry) (all []geom.Geometry, ok bool) {
	for _, p := range coordinates(g) {
		all = append(all, point(p.X, p.Y))
	}
	return all, g.IsLineString()
}

func rings(g geom.Geometry) (all []geom.Geometry, ok bool) {
	polygon, ok := g.AsPolygon()
	for _, ring := range polygon.DumpRings() {
		all = append(all, ring.AsGeometry())
	}
	return all, ok
}

func holes(g geom.Geometry) ([]geom.Geometry, bool) {
	all, ok := rings(g)
	return all[min(1, len(all)):], ok
}

func countOf(list partsOf) func(call) any {
	return func(c call) any {
		if all, ok := list(c.shape(0).Geometry); ok {
			return len(all)
		}
		return nil
	}
}

// partOf returns the part at a position, which counts from 1.
func partOf(list partsOf, position func(c call, parts int) int) func(call) any {
	return func(c call) any {
		s := c.shape(0)
		all, ok := list(s.Geometry)
		if i := position(c, len(all)); ok && i >= 1 && i <= len(all) {
			return s.with(all[i-1])
		}
		return nil
	}
}

// axis reads or replaces one coordinate of a point.
type axis struct {
	name string
	// In degrees the first axis is the latitude, which is stored as Y.
	isFirst, needsDegrees bool
}

var axes = []axis{{"st_x", true, false}, {"st_y", false, false}, {"st_latitude", true, true}, {"st_longitude", false, true}}

func (a axis) of(s shape) (p *geom.XY, coordinate *float64) {
	if !s.IsPoint() {
		unexpected(s)
	}
	inDegrees := isGeographic(s.srid)
	if a.needsDegrees && !inDegrees {
		sqlerr.Abort(errNotGeographic.New("Function %s is only defined for geographic spatial reference systems, and SRID %d is not one", a.name, s.srid))
	}
	p = &coordinates(s.Geometry)[0]
	if a.isFirst == inDegrees {
		return p, &p.Y
	}
	return p, &p.X
}

func (a axis) get(c call) any {
	_, coordinate := a.of(c.shape(0))
	return *coordinate
}

func (a axis) set(c call) any {
	s := c.shape(0)
	p, coordinate := a.of(s)
	*coordinate = c.Float(1)
	return s.with(point(p.X, p.Y))
}
