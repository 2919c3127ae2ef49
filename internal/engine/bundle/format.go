package bundle

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/codec"
	"github.com/varvedb/varve/internal/engine/btree"
	"github.com/varvedb/varve/internal/engine/cache"
	"github.com/varvedb/varve/internal/engine/pack"
)

// A bundle is an envelope, whose two parts are read apart: a node that has the items already needs only the contents.
//
//	bundle   | length of contents u32 | contents: a line for each item | data: the bytes of each |
//	line     | kind u8 | pointer | length uvarint |, or for a row
//	         | kind u8 | checksum of its page u64 | length uvarint, key | length uvarint |
//
// A heat map that has bundles is stored inside another envelope, with their list:
//
//	list     | length uvarint, heat map | a block of refs |
//	ref      | object id | contents' length uvarint, checksum u64 | data's likewise | live bytes uvarint | urgent u8 | count uvarint, heat u8 ... |
var (
	format     = codec.Format{Magic: "VBUN", Version: 1}
	listFormat = codec.Format{Magic: "VHOB", Version: 1}
)

const (
	contentsOffset = 9 // the envelope's header, and the length
	// fullBytes is the size at which a bundle is closed. A larger item than maxItemBytes is worth a request of its own.
	fullBytes, maxItemBytes = cache.BufferBytes - 2*maxItemBytes, pack.RequestBytes
	// maxItems bounds what an owner remembers of a database's bundles, and so their list.
	maxItems, maxListBytes = 1 << 24, 4 * maxItems
)

// Ref points to a bundle.
type Ref struct {
	ID             base.ObjectID
	contents, data part
	heats          []byte // a cache.Heat for each item. Cold ones are dead.
	liveBytes      int64
	urgent         byte // 1 if some live item is not a leaf
}

type part struct {
	bytes int64
	sum   uint64
}

func partOf(data []byte) part { return part{int64(len(data)), codec.Sum(data)} }

func appendPart(dst []byte, p part) []byte {
	return binary.LittleEndian.AppendUint64(binary.AppendUvarint(dst, uint64(p.bytes)), p.sum)
}

func readPart(r *codec.Reader) part { return part{int64(r.UvarintUpTo(cache.BufferBytes)), r.Uint64()} }

func appendLine(dst []byte, it pack.Item, size int) []byte {
	dst = append(dst, byte(it.Kind))
	if it.Kind == pack.RowItem {
		dst = codec.AppendBytes(binary.LittleEndian.AppendUint64(dst, it.In.Sum), it.Key)
	} else {
		dst = pack.AppendPointer(dst, it.In)
	}
	return binary.AppendUvarint(dst, uint64(size))
}

// line is an item, and where its bytes are in a bundle's data.
type line struct {
	pack.Item
	index, offset, size int
}

var errMalformed = errors.New("the contents do not describe the bundle")

// eachLine visits the lines of some contents, and checks that they are at most count, and fill dataBytes.
func eachLine(contents []byte, count int, dataBytes int64, visit func(line)) error {
	r := codec.NewReader(contents)
	var l line
	for ; r.Len() > 0; l = (line{index: l.index + 1, offset: l.offset + l.size}) {
		if l.Kind = pack.ItemKind(r.Byte()); l.Kind == pack.RowItem {
			l.In.Sum, l.Key = r.Uint64(), r.Bytes()
		} else {
			l.In = pack.ReadPointer(r)
		}
		l.size = int(r.UvarintUpTo(uint64(dataBytes) - uint64(l.offset)))
		if r.Err() != nil || l.Kind >= pack.ItemKinds || l.index >= count {
			return errMalformed
		}
		visit(l)
	}
	if int64(l.offset) != dataBytes {
		return errMalformed
	}
	return nil
}

func encode(contents, data []byte) []byte {
	object := binary.LittleEndian.AppendUint32(format.Begin(4+len(contents)+len(data)), uint32(len(contents)))
	return codec.End(append(append(object, contents...), data...))
}

// Count checks a whole bundle, and returns how many items of each kind it has.
func Count(object []byte) (counts [pack.ItemKinds]int, _ error) {
	body, err := format.Open(object)
	if err != nil {
		return counts, err
	} else if len(body) < 4 {
		return counts, errMalformed
	}
	r := codec.NewReader(body[4:])
	contents := r.Take(int(binary.LittleEndian.Uint32(body)))
	err = eachLine(contents, maxItems, int64(r.Len()), func(l line) { counts[l.Kind]++ })
	return counts, errors.Join(r.Err(), err)
}

// EncodeMap returns the object that stores a heat map and the list of bundles.
func (s *Set) EncodeMap(m btree.HeatMap) []byte {
	if len(s.bundles) == 0 {
		return m.Encode()
	}
	var list []byte
	for _, b := range s.bundles {
		list = appendPart(appendPart(codec.AppendObjectID(list, b.ID), b.contents), b.data)
		list = codec.AppendBytes(append(binary.AppendUvarint(list, uint64(b.liveBytes)), b.urgent), b.heats)
	}
	return codec.End(codec.Compress(codec.AppendBytes(listFormat.Begin(0), m.Encode()), list))
}

// DecodeMap checks and decodes what EncodeMap returned.
func DecodeMap(object []byte) (m btree.HeatMap, refs []Ref, err error) {
	if object, _, err = CutStatistics(object); err != nil {
		return m, nil, err
	}
	if bytes.HasPrefix(object, []byte(listFormat.Magic)) {
		if object, refs, err = decodeList(object); err != nil {
			return m, nil, err
		}
	}
	m, err = btree.DecodeHeatMap(object)
	return m, refs, err
}

func decodeList(object []byte) (heatMap []byte, refs []Ref, _ error) {
	body, err := listFormat.Open(object)
	if err != nil {
		return nil, nil, err
	}
	r := codec.NewReader(body)
	heatMap = r.Bytes()
	list, err := codec.Decompress(r.Take(r.Len()), maxListBytes)
	if err != nil {
		return nil, nil, err
	}
	for r = codec.NewReader(list); r.Len() > 0; {
		refs = append(refs, Ref{
			ID: r.ObjectID(), contents: readPart(r), data: readPart(r),
			liveBytes: int64(r.UvarintUpTo(cache.BufferBytes)), urgent: r.Byte(), heats: r.Bytes(),
		})
	}
	return heatMap, refs, r.Err()
}
