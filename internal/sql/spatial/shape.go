// Package spatial computes MySQL's spatial functions, on the simplefeatures library.
//
// That library knows only the plane. So in longitudes and latitudes a shape can be made, taken apart and printed,
// and points can be measured on a sphere, but all else is refused. journal/spatial.md has the reasons.
package spatial

import (
	"encoding/binary"
	"math"
	"strings"

	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/peterstace/simplefeatures/geom"

	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// wgs84 is the one system of longitudes and latitudes that is supported. X is the longitude, though text has the latitude first.
const wgs84 = 4326

var (
	errDifferentSystems = sqlerr.Code{Number: 3033, State: "HY000"}
	errInvalid          = sqlerr.Code{Number: 3037, State: "22023"}
	errWrongType        = sqlerr.Code{Number: 3516, State: "22S01"}
	errNoSystem         = sqlerr.Code{Number: 3548, State: "SR001"}
	errLongitude        = sqlerr.Code{Number: 3616, State: "22S02"}
	errLatitude         = sqlerr.Code{Number: 3617, State: "22S03"}
	errNotGeographic    = sqlerr.Code{Number: 3726, State: "22S00"}
)

// shape is a geometry in a spatial reference system.
type shape struct {
	geom.Geometry
	srid uint32
}

// decode reads MySQL's own format:
//
//	| SRID, 4 bytes | WKB |
func decode(b []byte) shape {
	if len(b) < types.SRIDSize {
		invalid("it is not a geometry")
	}
	return shape{fromWKB(b[types.SRIDSize:]), binary.LittleEndian.Uint32(b)}
}

func fromWKB(b []byte) geom.Geometry {
	if err := row.CheckWKB(b); err != nil {
		sqlerr.Abort(err)
	}
	return orInvalid(geom.UnmarshalWKB(b, geom.NoValidate{}))
}

func (s shape) encode() []byte {
	return s.AppendWKB(binary.LittleEndian.AppendUint32(nil, s.srid))
}

func (s shape) with(g geom.Geometry) shape { return shape{g, s.srid} }

// check refuses what MySQL would not make: it is weaker than validity, which is needed only to compute.
func (s shape) check() {
	if s.CoordinatesType() != geom.DimXY {
		invalid("only two dimensions are supported")
	}
	checkParts(s.Geometry)
	inDegrees := isGeographic(s.srid)
	for _, p := range coordinates(s.Geometry) {
		switch {
		case math.IsNaN(p.X+p.Y) || math.IsInf(p.X, 0) || math.IsInf(p.Y, 0):
			invalid("a coordinate is not a finite number")
		case inDegrees:
			checkDegrees(p)
		}
	}
}

func checkParts(g geom.Geometry) {
	switch {
	case g.IsEmpty() && !g.IsGeometryCollection():
		invalid("only a collection can be empty")
	case g.IsLineString() && g.DumpCoordinates().Length() < 2:
		invalid("a line needs two points")
	case g.IsPolygon():
		for _, ring := range g.MustAsPolygon().DumpRings() {
			if ring.Coordinates().Length() < 4 || !ring.IsClosed() {
				invalid("a ring needs four points, and must end where it began")
			}
		}
	}
	parts, _ := members(g)
	for _, part := range parts {
		checkParts(part)
	}
}

func checkDegrees(p geom.XY) {
	if math.Abs(p.X) > 180 {
		sqlerr.Abort(errLongitude.New("Longitude %f is out of range. It must be within [-180, 180]", p.X))
	} else if math.Abs(p.Y) > 90 {
		sqlerr.Abort(errLatitude.New("Latitude %f is out of range. It must be within [-90, 90]", p.Y))
	}
}

// members returns false unless g is one of the four kinds of collection.
func members(g geom.Geometry) (parts []geom.Geometry, ok bool) {
	if c, ok := g.AsGeometryCollection(); ok {
		for i := range c.NumGeometries() {
			parts = append(parts, c.GeometryN(i))
		}
		return parts, true
	} else if g.IsMultiPoint() || g.IsMultiLineString() || g.IsMultiPolygon() {
		return g.Dump(), true
	}
	return nil, false
}

func coordinates(g geom.Geometry) []geom.XY {
	all := g.DumpCoordinates()
	points := make([]geom.XY, all.Length())
	for i := range points {
		points[i] = all.GetXY(i)
	}
	return points
}

func swapped(g geom.Geometry) geom.Geometry {
	return g.TransformXY(func(p geom.XY) geom.XY { return geom.XY{X: p.Y, Y: p.X} })
}

// isGeographic refuses an unknown system, and those of longitudes and latitudes but WGS 84. Release 0.2.0 stored
// their axes in the order of the text, and MySQL in the other, so nothing says which a stored value has.
func isGeographic(srid uint32) bool {
	system, known := types.SupportedSRIDs[srid]
	if !known {
		sqlerr.Abort(errNoSystem.New("There's no spatial reference system with SRID %d.", srid))
	} else if srid != wgs84 && strings.HasPrefix(system.Definition, "GEOGCS") {
		sqlerr.Abort(sqlerr.Unsupported.New("the geographic SRID %d; use 4326, or ST_SRID(g, 0) to read what is stored", srid))
	}
	return srid == wgs84
}

func invalid(reason string) { sqlerr.Abort(errInvalid.New("Invalid GIS data: %.200s", reason)) }

func orInvalid[T any](v T, err error) T {
	if err != nil {
		invalid(err.Error())
	}
	return v
}
