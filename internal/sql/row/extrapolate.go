package row

import (
	"bytes"

	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/value/field"
)

// Extrapolate returns the row that current becomes if its numbers are changed by as much as
// those of before were to make after. It returns nil if the two differ in anything but numbers,
// or if current has other fields. It is a txn.Extrapolator, so its result is only ever a guess.
func Extrapolate(before, after, current kv.Value) kv.Value {
	was, became, is := before.Data(), after.Data(), current.Data()
	var data []byte
	for len(is) > 0 {
		from, fromSize := field.Read(was)
		to, toSize := field.Read(became)
		own, ownSize := field.Read(is)
		switch {
		case min(fromSize, toSize, ownSize) == 0 || from.Tag != own.Tag || to.Tag != own.Tag:
			return nil
		case own.Wire() == field.Number:
			data = field.AppendNumber(data, ColumnID(own.ID()), own.Number+to.Number-from.Number)
		case bytes.Equal(was[:fromSize], became[:toSize]):
			data = append(data, is[:ownSize]...)
		default:
			return nil
		}
		was, became, is = was[fromSize:], became[toSize:], is[ownSize:]
	}
	if len(was) > 0 || len(became) > 0 {
		return nil
	}
	return kv.NewValue(data, current.Blobs()...)
}
