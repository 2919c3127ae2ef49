package row

import (
	"context"
	"encoding/binary"
	"errors"

	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/base/codec"
)

var errMalformedGeometry = errors.New("malformed geometry")

// parseGeometry reads an SRID and little-endian WKB. It walks them first,
// because go-mysql-server's parser allocates whatever the counts in them say.
func parseGeometry(ctx context.Context, b []byte) (any, error) {
	in := codec.NewReader(b)
	in.Take(types.SRIDSize)
	skipGeometry(in, 0)
	if in.Finish() != nil {
		return nil, errMalformedGeometry
	}
	v, _, err := types.GeometryType{}.Convert(ctx, b)
	return v, err
}

// skipGeometry passes over one geometry, which must be of the given type unless that is 0.
func skipGeometry(in *codec.Reader, only int) {
	number := func() int {
		if b := in.Take(4); b != nil {
			return int(binary.LittleEndian.Uint32(b))
		}
		return 0
	}
	littleEndian, typ := in.Byte() == 1, number()
	if !littleEndian || typ < types.WKBPointID || typ > types.WKBGeomCollID || only != 0 && typ != only {
		in.Fail(errMalformedGeometry)
	}
	if typ == types.WKBPointID {
		in.Take(types.PointSize)
		return
	}
	for n := number(); n > 0 && in.Err() == nil; n-- {
		switch typ {
		case types.WKBLineID:
			in.Take(types.PointSize)
		case types.WKBPolyID:
			in.Take(number() * types.PointSize)
		case types.WKBGeomCollID:
			skipGeometry(in, 0)
		default:
			skipGeometry(in, typ-types.WKBMultiPointID+types.WKBPointID)
		}
	}
}
