package spatial

import (
	"strings"

	"github.com/peterstace/simplefeatures/geom"

	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// Result is the kind of value that a function returns, if not nil.
type Result uint8

const (
	Geometry Result = iota // []byte, in MySQL's own format
	Bytes                  // []byte
	Text                   // string
	JSON                   // what encoding/json decodes to
	Double                 // float64
	Integer                // int64
)

// Arguments are those of one call. None is NULL.
type Arguments interface {
	Len() int
	Bytes(i int) []byte
	Text(i int) string
	Float(i int) float64
	Int(i int) int
	// Afford waits for room for what the call will allocate.
	Afford(bytes int64) error
}

// Function is a line in the table.
type Function struct {
	Names    string // separated by spaces
	Operands string // as in package expr
	Result   Result
	eval     func(call) any
}

type call struct{ Arguments }

func (c call) shape(i int) shape { return decode(c.Bytes(i)) }

func (c call) intOr(i, otherwise int) int {
	if i < c.Len() {
		return c.Int(i)
	}
	return otherwise
}

// srid reads an optional argument that names a system.
func (c call) srid(i int, otherwise uint32) uint32 {
	if i >= c.Len() {
		return otherwise
	} else if c.Int(i) < 0 {
		sqlerr.Abort(sqlerr.WrongArguments.New("An SRID cannot be negative"))
	}
	return uint32(c.Int(i))
}

// IsQuick reports whether a call takes constant time and memory, so that any account may make it.
func (f Function) IsQuick(arguments Arguments) bool {
	const pointBytes = 25
	return f.Names == "point" || f.Names == "st_distance_sphere" && len(arguments.Bytes(0)) == pointBytes && len(arguments.Bytes(1)) == pointBytes
}

// Eval returns a value of the function's Result, or nil.
func (f Function) Eval(arguments Arguments) (result any, err error) {
	defer sqlerr.Catch(&err)
	switch v := f.eval(call{arguments}).(type) {
	case shape:
		v.check()
		return v.encode(), nil
	case bool:
		if v {
			return int64(1), nil
		}
		return int64(0), nil
	case float64:
		return finite(v), nil
	case int:
		return int64(v), nil
	default:
		return v, nil
	}
}

// Functions lists them all.
func Functions() []Function {
	all := []Function{
		{"point", "nn", Geometry, func(c call) any { return shape{Geometry: point(c.Float(0), c.Float(1))} }},
		{"linestring", "x*", Geometry, madeOf(geom.Geometry.AsPoint, lineThrough)},
		{"polygon", "x*", Geometry, madeOf(geom.Geometry.AsLineString, geom.NewPolygon)},
		{"multipoint", "x*", Geometry, madeOf(geom.Geometry.AsPoint, geom.NewMultiPoint)},
		{"multilinestring", "x*", Geometry, madeOf(geom.Geometry.AsLineString, geom.NewMultiLineString)},
		{"multipolygon", "x*", Geometry, madeOf(geom.Geometry.AsPolygon, geom.NewMultiPolygon)},
		{"geometrycollection geomcollection", "[x*", Geometry, madeOf(anyGeometry, geom.NewGeometryCollection)},

		{"st_astext st_aswkt", "x[s", Text, func(c call) any { return asText(c.inTextOrder(c.shape(0), 1)) }},
		{"st_aswkb st_asbinary", "x[s", Bytes, func(c call) any { return c.inTextOrder(c.shape(0), 1).AsBinary() }},
		{"st_asgeojson", "x[ii", JSON, asGeoJSON},
		{"st_geomfromgeojson", "s[ii", Geometry, fromGeoJSON},
		{"st_geohash", "xx[i", Text, asGeohash},
		{"st_pointfromgeohash", "si", Geometry, func(c call) any { return shape{fromGeohash(c.Text(0)).AsPoint().AsGeometry(), c.srid(1, 0)} }},
		{"st_longfromgeohash", "s", Double, func(c call) any { return fromGeohash(c.Text(0)).X }},
		{"st_latfromgeohash", "s", Double, func(c call) any { return fromGeohash(c.Text(0)).Y }},

		{"st_srid", "x", Integer, func(c call) any { return int(c.shape(0).srid) }},
		{"st_srid", "xi", Geometry, func(c call) any { return shape{c.shape(0).Geometry, c.srid(1, 0)} }},
		{"st_swapxy", "x", Geometry, ofShape(func(s shape) any { return s.with(swapped(s.Geometry)) })},
		{"st_geometrytype", "x", Text, ofShape(func(s shape) any { return typeName(s.Geometry) })},
		{"st_dimension", "x", Integer, ofShape(dimension)},
		{"st_isempty", "x", Integer, ofShape(func(s shape) any { return s.IsEmpty() })},
		{"st_isclosed", "x", Integer, ofShape(isClosed)},
		{"st_numpoints", "x", Integer, countOf(points)},
		{"st_pointn", "xi", Geometry, partOf(points, func(c call, _ int) int { return c.Int(1) })},
		{"st_startpoint", "x", Geometry, partOf(points, func(call, int) int { return 1 })},
		{"st_endpoint", "x", Geometry, partOf(points, func(_ call, n int) int { return n })},
		{"st_exteriorring", "x", Geometry, partOf(rings, func(call, int) int { return 1 })},
		{"st_numinteriorrings st_numinteriorring", "x", Integer, countOf(holes)},
		{"st_interiorringn", "xi", Geometry, partOf(holes, func(c call, _ int) int { return c.Int(1) })},
		{"st_numgeometries", "x", Integer, countOf(members)},
		{"st_geometryn", "xi", Geometry, partOf(members, func(c call, _ int) int { return c.Int(1) })},

		{"st_area", "x", Double, inPlane(area)},
		{"st_perimeter", "x", Double, inPlane(func(s shape) any { return polygonal(s).Boundary().Length() })},
		{"st_length", "x", Double, inPlane(length)},
		{"st_centroid", "x", Geometry, inPlane(centroid)},
		{"st_envelope", "x", Geometry, inPlane(envelope)},
		{"st_convexhull", "x", Geometry, inPlane(convexHull)},
		{"st_issimple", "x", Integer, inPlane(isSimple)},
		{"st_validate", "x", Geometry, inPlane(validate)},
		{"st_distance", "xx", Double, distance},
		{"st_distance_sphere", "xx[n", Double, distanceOnSphere},
		{"st_equals st_equal", "xx", Integer, equals},
		{"st_intersects", "xx", Integer, relation(call.pair, func(a, b geom.Geometry) (bool, error) { return geom.Intersects(a, b), nil })},
		{"st_disjoint", "xx", Integer, relation(call.overlaid, geom.Disjoint)},
		{"st_within", "xx", Integer, relation(call.overlaid, geom.Within)},
		{"st_contains", "xx", Integer, relation(call.overlaid, geom.Contains)},
	}
	for _, a := range axes {
		all = append(all, Function{a.name, "x", Double, a.get}, Function{a.name, "xn", Geometry, a.set})
	}
	for _, p := range parsers {
		all = append(all,
			Function{strings.ReplaceAll(p.names, "*", "fromtext") + p.alias, "s[is", Geometry, p.fromText},
			Function{strings.ReplaceAll(p.names, "*", "fromwkb"), "x[is", Geometry, p.fromWKB})
	}
	return all
}
