package spatial

import (
	"cmp"
	"strings"

	"github.com/peterstace/simplefeatures/geom"

	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// A geohash halves the range of longitudes and that of latitudes in turn. Each character has five of those choices.
const geohashDigits = "0123456789bcdefghjkmnpqrstuvwxyz"

var errGeohash = sqlerr.Code{Number: 1411, State: "HY000"}

type interval struct{ low, high float64 }

func (v interval) middle() float64 { return (v.low + v.high) / 2 }

func (v *interval) halve(upper bool) {
	if upper {
		v.low = v.middle()
	} else {
		v.high = v.middle()
	}
}

// shortest returns the middle, with as few places as stay inside and match the interval's width.
func (v interval) shortest() float64 {
	const maxPlaces = 15
	places := 0
	for width := v.high - v.low; width <= 0.1 && places <= maxPlaces; width *= 10 {
		places++
	}
	for ; places <= maxPlaces; places++ {
		if x := round(v.middle(), places); v.low <= x && x <= v.high {
			return cmp.Or(x, 0) // never -0
		}
	}
	return v.middle()
}

func asGeohash(c call) any {
	var p geom.XY
	if c.Len() == 3 {
		p = geom.XY{X: c.Float(0), Y: c.Float(1)}
	} else if s := c.shape(0); s.IsPoint() && (s.srid == 0 || s.srid == wgs84) {
		p = coordinates(s.Geometry)[0]
	} else {
		sqlerr.Abort(errWrongType.New("A geohash needs a point in SRID 0 or 4326"))
	}
	checkDegrees(p)
	most := c.Int(c.Len() - 1)
	if most < 1 || most > 100 {
		sqlerr.Abort(sqlerr.WrongArguments.New("A geohash has 1 to 100 characters"))
	}
	ranges, wanted := [2]interval{{-180, 180}, {-90, 90}}, [2]float64{p.X, p.Y}
	hash := make([]byte, most)
	for i := range hash {
		digit := 0
		for bit := 5 * i; bit < 5*i+5; bit++ {
			upper := wanted[bit%2] >= ranges[bit%2].middle()
			ranges[bit%2].halve(upper)
			digit <<= 1
			if upper {
				digit++
			}
		}
		hash[i] = geohashDigits[digit]
	}
	return string(hash)
}

func fromGeohash(hash string) geom.XY {
	hash = strings.ToLower(hash)
	if hash == "" || strings.Trim(hash, geohashDigits) != "" {
		sqlerr.Abort(errGeohash.New("Incorrect geohash value: '%.100s'", hash))
	}
	ranges := [2]interval{{-180, 180}, {-90, 90}}
	for bit := range 5 * len(hash) {
		ranges[bit%2].halve(strings.IndexByte(geohashDigits, hash[bit/5])&(16>>(bit%5)) != 0)
	}
	return geom.XY{X: ranges[0].shortest(), Y: ranges[1].shortest()}
}
