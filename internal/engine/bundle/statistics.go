package bundle

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/varvedb/varve/internal/base/codec"
)

// Statistics are what a query planner has learnt of a database's keys, by a number of the planner's choice.
// The engine passes them from one owner to the next with the heat map, and does not look inside them.
type Statistics map[uint64][]byte

// A heat map that has statistics is stored inside a further envelope:
//
//	| length uvarint, what EncodeMap returned | number uvarint, length uvarint, bytes ... |
var statisticsFormat = codec.Format{Magic: "VHOS", Version: 1}

// Wrap adds the statistics to what EncodeMap returned. Equal statistics give equal bytes.
func (s Statistics) Wrap(heatMap []byte) []byte {
	if len(s) == 0 {
		return heatMap
	}
	object := codec.AppendBytes(statisticsFormat.Begin(len(heatMap)), heatMap)
	for _, id := range slices.Sorted(maps.Keys(s)) {
		object = codec.AppendBytes(binary.AppendUvarint(object, id), s[id])
	}
	return codec.End(object)
}

// CutStatistics undoes Wrap.
func CutStatistics(object []byte) (heatMap []byte, _ Statistics, _ error) {
	if !bytes.HasPrefix(object, []byte(statisticsFormat.Magic)) {
		return object, nil, nil
	}
	body, err := statisticsFormat.Open(object)
	if err != nil {
		return nil, nil, err
	}
	r, s := codec.NewReader(body), Statistics{}
	for heatMap = r.Bytes(); r.Len() > 0 && r.Err() == nil; {
		id := r.Uvarint()
		s[id] = bytes.Clone(r.Bytes())
	}
	return heatMap, s, r.Err()
}
