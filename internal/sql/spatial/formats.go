package spatial

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/peterstace/simplefeatures/geom"

	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// maxNesting bounds the parentheses of a text, since the library's parser recurses.
const maxNesting = 100

// parser is a pair of functions that read WKT and WKB. The * in a name stands for the format.
type parser struct {
	names, alias string
	accepts      []geom.GeometryType // any, if it is empty
}

var parsers = []parser{
	{names: "st_geom* st_geometry*"},
	{names: "st_point*", accepts: []geom.GeometryType{geom.TypePoint}},
	{names: "st_line* st_linestring*", accepts: []geom.GeometryType{geom.TypeLineString}},
	{names: "st_poly* st_polygon*", accepts: []geom.GeometryType{geom.TypePolygon}},
	{names: "st_mpoint* st_multipoint*", accepts: []geom.GeometryType{geom.TypeMultiPoint}},
	{names: "st_mline* st_multilinestring*", accepts: []geom.GeometryType{geom.TypeMultiLineString}},
	{names: "st_mpoly* st_multipolygon*", accepts: []geom.GeometryType{geom.TypeMultiPolygon}},
	{names: "st_geomcoll* st_geometrycollection*", alias: " st_geomcollfromtxt",
		accepts: []geom.GeometryType{geom.TypeGeometryCollection, geom.TypeMultiPoint, geom.TypeMultiLineString, geom.TypeMultiPolygon}},
}

// emptyCollection is a spelling that MySQL has and the standard lacks.
var emptyCollection = regexp.MustCompile(`COLLECTION\s*\(\s*\)`)

func (p parser) fromText(c call) any {
	text := emptyCollection.ReplaceAllString(strings.ToUpper(c.source('(', ')')), "COLLECTION EMPTY")
	return p.place(c, orInvalid(geom.UnmarshalWKT(text, geom.NoValidate{})))
}

func (p parser) fromWKB(c call) any { return p.place(c, fromWKB(c.Bytes(0))) }

func (p parser) place(c call, g geom.Geometry) shape {
	s := shape{g, c.srid(1, 0)}
	if len(p.accepts) > 0 && !slices.Contains(p.accepts, g.Type()) {
		unexpected(s)
	}
	return s.with(c.inTextOrder(s, 2))
}

// inTextOrder changes between the stored order of the axes and that of WKT and WKB. The argument at an index may choose that.
func (c call) inTextOrder(s shape, options int) geom.Geometry {
	latitudeFirst := true
	if options < c.Len() {
		switch strings.ToLower(strings.ReplaceAll(c.Text(options), " ", "")) {
		case "axis-order=long-lat":
			latitudeFirst = false
		case "axis-order=lat-long", "axis-order=srid-defined", "":
		default:
			sqlerr.Abort(sqlerr.WrongArguments.New("Invalid option '%.100s': axis-order may be lat-long, long-lat or srid-defined", c.Text(options)))
		}
	}
	if isGeographic(s.srid) && latitudeFirst {
		return swapped(s.Geometry)
	}
	return s.Geometry
}

var longNumber = regexp.MustCompile(`[0-9.]{16,}`)

// asText gives an exponent to the numbers that have one in MySQL.
func asText(g geom.Geometry) string {
	return longNumber.ReplaceAllStringFunc(g.AsText(), func(digits string) string {
		if x := orInvalid(strconv.ParseFloat(digits, 64)); x >= 1e15 || x < 1e-15 {
			return strings.Replace(strconv.FormatFloat(x, 'e', -1, 64), "+", "", 1)
		}
		return digits
	})
}

func asGeoJSON(c call) any {
	const withBox, withShortCRS, withLongCRS = 1, 2, 4
	s, places, options := c.shape(0), c.intOr(1, math.MaxInt32), c.intOr(2, 0)
	if places < 0 || options < 0 || options > 7 {
		sqlerr.Abort(sqlerr.WrongArguments.New("Incorrect arguments to st_asgeojson"))
	}
	isGeographic(s.srid)
	g := s.TransformXY(func(p geom.XY) geom.XY { return geom.XY{X: round(p.X, places), Y: round(p.Y, places)} })
	var doc map[string]any
	if err := json.Unmarshal(orInvalid(g.MarshalJSON()), &doc); err != nil {
		invalid(err.Error())
	}
	if options&withBox != 0 {
		addBoxes(doc, g)
	}
	if s.srid != 0 && options&(withShortCRS|withLongCRS) != 0 {
		name := fmt.Sprint("EPSG:", s.srid)
		if options&withLongCRS != 0 {
			name = fmt.Sprint("urn:ogc:def:crs:EPSG::", s.srid)
		}
		doc["crs"] = map[string]any{"type": "name", "properties": map[string]any{"name": name}}
	}
	return doc
}

func addBoxes(doc map[string]any, g geom.Geometry) {
	if low, high, ok := g.Envelope().MinMaxXYs(); ok {
		doc["bbox"] = []any{low.X, low.Y, high.X, high.Y}
	}
	parts, _ := doc["geometries"].([]any)
	for i, part := range parts {
		addBoxes(part.(map[string]any), g.MustAsGeometryCollection().GeometryN(i))
	}
}

func round(x float64, places int) float64 {
	scale := math.Pow10(places)
	if math.IsInf(x*scale, 0) || math.IsInf(scale, 0) {
		return x
	}
	return math.RoundToEven(x*scale) / scale
}

// geoJSON is what may surround a geometry.
type geoJSON struct {
	Type     string
	Geometry json.RawMessage
	Features []json.RawMessage
	CRS      *struct{ Properties struct{ Name string } }

	Geometries  []geoJSON
	Coordinates json.RawMessage
}

// checkComplete refuses what the library would fill in: it takes a null coordinate for 0, and a missing list for an empty one.
func (doc geoJSON) checkComplete() {
	switch doc.Type {
	case "Feature":
	case "FeatureCollection":
		if doc.Features == nil {
			invalid("its features are missing")
		}
	case "GeometryCollection":
		if doc.Geometries == nil {
			invalid("its geometries are missing")
		}
		for _, part := range doc.Geometries {
			part.checkComplete()
		}
	default:
		if bytes.Contains(doc.Coordinates, []byte("null")) {
			invalid("a coordinate is null")
		}
	}
}

func fromGeoJSON(c call) any {
	g, srid, ok := readGeoJSON([]byte(c.source('{', '}')))
	if dimensions := c.intOr(1, 1); dimensions < 1 || dimensions > 4 {
		sqlerr.Abort(sqlerr.WrongArguments.New("Incorrect arguments to st_geomfromgeojson"))
	} else if !ok {
		return nil
	} else if dimensions > 1 {
		g = g.Force2D()
	}
	return shape{g, c.srid(2, srid)}
}

var crsNumber = regexp.MustCompile(`^(?:EPSG:|urn:ogc:def:crs:EPSG::)(\d{1,9})$`)

// readGeoJSON returns false for a feature that has no geometry.
func readGeoJSON(text []byte) (g geom.Geometry, srid uint32, ok bool) {
	var doc *geoJSON
	if err := json.Unmarshal(text, &doc); err != nil {
		invalid(err.Error())
	} else if doc == nil {
		return g, 0, false
	}
	doc.checkComplete()
	srid, ok = wgs84, true
	switch doc.Type {
	case "Feature":
		g, srid, ok = readGeoJSON(doc.Geometry)
	case "FeatureCollection":
		var parts []geom.Geometry
		for _, feature := range doc.Features {
			if part, _, ok := readGeoJSON(feature); ok {
				parts = append(parts, part)
			}
		}
		g = geom.NewGeometryCollection(parts).AsGeometry()
	default:
		g = orInvalid(geom.UnmarshalGeoJSON(text, geom.NoValidate{}))
	}
	if doc.CRS != nil && doc.CRS.Properties.Name != "urn:ogc:def:crs:OGC:1.3:CRS84" {
		number := crsNumber.FindStringSubmatch(doc.CRS.Properties.Name)
		if number == nil {
			invalid("its crs is unknown")
		}
		orInvalid(fmt.Sscan(number[1], &srid))
	}
	return g, srid, ok
}
