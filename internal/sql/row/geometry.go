package row

import (
	"context"
	"encoding/binary"
	"errors"
	"math"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/encodings"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/varvedb/varve/internal/base/codec"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// maxGeometryDepth bounds the recursion over a client's collections of collections.
const maxGeometryDepth = 100

var (
	errMalformedGeometry = errors.New("malformed geometry")
	errInvalidGeometry   = sqlerr.Code{Number: 3037, State: "22023"}.New("Invalid GIS data: the geometry is malformed, or nested too deeply")
)

// CheckGeometry must precede go-mysql-server's conversion of v to t. If that
// would make a geometry from bytes, it checks that they hold all that they claim to, and no more.
func CheckGeometry(ctx context.Context, t sql.Type, v any) error {
	if t.Type() != sqltypes.Geometry {
		return nil
	}
	v, err := sql.UnwrapAny(ctx, v)
	if text, ok := v.(string); ok {
		v = encodings.StringToBytes(text)
	}
	if b, ok := v.([]byte); ok && len(b) >= types.EWKBHeaderSize { // the library refuses what is shorter
		return CheckWKB(b[types.SRIDSize:])
	}
	return err
}

// CheckWKB is CheckGeometry for bytes that have no SRID.
func CheckWKB(b []byte) error {
	in := codec.NewReader(b)
	skipGeometry(in, 0, maxGeometryDepth)
	if in.Finish() != nil {
		return errInvalidGeometry
	}
	return nil
}

// parseGeometry reads a stored SRID and WKB. It walks them first,
// because go-mysql-server's parser allocates whatever the counts in them say.
func parseGeometry(ctx context.Context, b []byte) (any, error) {
	in := codec.NewReader(b)
	in.Take(types.SRIDSize)
	skipGeometry(in, 0, math.MaxInt)
	if in.Finish() != nil {
		return nil, errMalformedGeometry
	}
	v, _, err := types.GeometryType{}.Convert(ctx, b)
	return v, err
}

// skipGeometry passes over one geometry, which must be of the given type unless that is 0.
func skipGeometry(in *codec.Reader, only, levelsLeft int) {
	var order binary.ByteOrder = binary.LittleEndian
	if in.Byte() == 0 {
		order = binary.BigEndian
	}
	number := func() int {
		if b := in.Take(4); b != nil {
			return int(order.Uint32(b))
		}
		return 0
	}
	typ := number()
	if levelsLeft == 0 || typ < types.WKBPointID || typ > types.WKBGeomCollID || only != 0 && typ != only {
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
			skipGeometry(in, 0, levelsLeft-1)
		default:
			skipGeometry(in, typ-types.WKBMultiPointID+types.WKBPointID, levelsLeft-1)
		}
	}
}
