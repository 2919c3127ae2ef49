package spatial

import (
	"cmp"
	"math"
	"slices"

	"github.com/peterstace/simplefeatures/geom"

	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// planar refuses a shape in degrees, for which MySQL computes on an ellipsoid.
func planar(s shape) shape {
	s.check()
	if s.srid == wgs84 {
		sqlerr.Abort(sqlerr.Unsupported.New("computing in SRID 4326; use ST_Distance_Sphere, or ST_SRID(g, 0) to take degrees for a plane"))
	}
	return s
}

// valid refuses such as a polygon that crosses itself, for which no answer is defined.
func valid(s shape) geom.Geometry { return orInvalid(s.Geometry, s.flaw()) }

func (s shape) flaw() error {
	if s.Dimension() == 2 { // a line may cross itself, so its segments are not compared
		nearPairs(s.Geometry)
	}
	return s.Validate()
}

// finite refuses a measure that has overflowed, as a DOUBLE cannot hold it.
func finite(x float64) float64 {
	if math.IsInf(x, 0) || math.IsNaN(x) {
		sqlerr.Abort(sqlerr.Overflow.New("The result of a spatial function is out of range"))
	}
	return x
}

func inPlane(f func(shape) any) func(call) any {
	return func(c call) any { return f(planar(c.shape(0))) }
}

func polygonal(s shape) geom.Geometry {
	if !s.IsPolygon() && !s.IsMultiPolygon() {
		unexpected(s)
	}
	return valid(s)
}

func area(s shape) any { return polygonal(s).Area() }

func length(s shape) any {
	if !s.IsLineString() && !s.IsMultiLineString() {
		return nil
	}
	return s.Length()
}

func centroid(s shape) any {
	if s.IsEmpty() {
		return nil
	}
	return s.with(valid(s).Centroid().AsGeometry())
}

func envelope(s shape) any {
	if s.IsEmpty() {
		return s
	}
	return s.with(canonical(s.Envelope().AsGeometry()))
}

func convexHull(s shape) any {
	if s.IsEmpty() {
		return nil
	}
	return s.with(canonical(hullOf(s.Geometry)))
}

// hullOf catches the library's panic over a hull that rounding has made invalid.
func hullOf(g geom.Geometry) geom.Geometry {
	defer func() {
		if recover() != nil {
			invalid("its hull is too thin to be computed")
		}
	}()
	return g.ConvexHull()
}

// canonical orders a convex shape's points as MySQL does: anticlockwise, from the lowest of the leftmost.
func canonical(g geom.Geometry) geom.Geometry {
	leftmost := func(a, b geom.XY) int { return cmp.Or(cmp.Compare(a.X, b.X), cmp.Compare(a.Y, b.Y)) }
	corners := coordinates(g.ForceCCW())
	if g.IsLineString() && leftmost(corners[0], corners[1]) > 0 {
		return g.Reverse()
	} else if !g.IsPolygon() {
		return g
	}
	first := slices.Index(corners, slices.MinFunc(corners, leftmost))
	var ring []geom.Point
	for _, p := range slices.Concat(corners[first:], corners[1:first+1]) {
		ring = append(ring, p.AsPoint())
	}
	return geom.NewPolygon([]geom.LineString{lineThrough(ring)}).AsGeometry()
}

func isSimple(s shape) any {
	nearPairs(s.Geometry)
	simple, defined := valid(s).IsSimple()
	if !defined {
		sqlerr.Abort(sqlerr.Unsupported.New("ST_IsSimple of a collection"))
	}
	return simple
}

func validate(s shape) any {
	if s.flaw() != nil {
		return nil
	}
	return s
}

func (c call) pair() (a, b geom.Geometry) {
	x, y := c.shape(0), c.shape(1)
	sameSystem(x, y)
	return valid(planar(x)), valid(planar(y))
}

func distance(c call) any {
	if d, defined := geom.Distance(c.pair()); defined {
		return d
	}
	return nil
}

func equals(c call) any { return orInvalid(geom.Equals(c.overlaid())) }

func relation(operands func(call) (a, b geom.Geometry), holds func(a, b geom.Geometry) (bool, error)) func(call) any {
	return func(c call) any {
		a, b := operands(c)
		if a.IsEmpty() || b.IsEmpty() {
			return nil
		}
		return orInvalid(holds(a, b))
	}
}

// distanceOnSphere uses the haversine formula. With SRID 0, X is the longitude.
func distanceOnSphere(c call) any {
	a, b := c.shape(0), c.shape(1)
	sameSystem(a, b)
	radius, known := map[uint32]float64{0: 6370986, wgs84: 6371008.771415059}[a.srid] // MySQL's, in metres
	if !known || !a.IsPoint() || !b.IsPoint() {
		sqlerr.Abort(sqlerr.Unsupported.New("ST_Distance_Sphere of anything but two points in SRID 0 or 4326"))
	}
	if c.Len() > 2 {
		radius = c.Float(2)
	}
	if radius <= 0 {
		sqlerr.Abort(sqlerr.WrongArguments.New("The radius must be greater than zero"))
	}
	p, q := coordinates(a.Geometry)[0], coordinates(b.Geometry)[0]
	checkDegrees(p)
	checkDegrees(q)
	p, q = p.Scale(math.Pi/180), q.Scale(math.Pi/180)
	haversine := func(angle float64) float64 { return math.Pow(math.Sin(angle/2), 2) }
	return 2 * radius * math.Asin(min(1, math.Sqrt(haversine(q.Y-p.Y)+math.Cos(p.Y)*math.Cos(q.Y)*haversine(q.X-p.X))))
}
