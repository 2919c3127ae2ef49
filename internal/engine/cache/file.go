package cache

import (
	"encoding/binary"
	"errors"
	"math"

	"github.com/varvedb/varve/internal/base/codec"
)

// A cache file is written once, whole, and never synced:
//
//	file     | record ... | contents | length of contents u32 |
//	record   | length of stored u32 | checksum of stored XOR hash of key u64 | stored |
//	contents an envelope of | queue u8 | count uvarint | line, for each record |
//	line     | database 16 bytes | object id | offset uvarint | length of record uvarint |
//
// The contents are all that a restart reads. Records are checked one by one as
// they are used, so a torn file loses only what was torn.
var contentsFormat = codec.Format{Magic: "VCAC", Version: 1}

const (
	recordHeaderBytes = 12
	trailerBytes      = 4
	maxSegmentBytes   = 8 << 20 // of records; an offset must fit in a place
	maxContentsBytes  = 2 << 20
)

var errMalformed = errors.New("malformed cache file")

// A record is one entry of a file.
type record struct {
	key           Key
	offset, bytes int
	encoded       []byte // nil if only the contents were read
}

func newRecord(key Key, stored []byte) record {
	encoded := make([]byte, 0, recordHeaderBytes+len(stored))
	encoded = binary.LittleEndian.AppendUint32(encoded, uint32(len(stored)))
	encoded = binary.LittleEndian.AppendUint64(encoded, codec.Sum(stored)^key.hash())
	encoded = append(encoded, stored...)
	return record{key: key, bytes: len(encoded), encoded: encoded}
}

func (r record) end() int { return r.offset + r.bytes }

// openRecord returns the stored bytes of key's record, with which data starts.
func openRecord(key Key, data []byte) (stored []byte, err error) {
	if len(data) < recordHeaderBytes {
		return nil, errMalformed
	}
	r := codec.NewReader(data[4:])
	sum, stored := r.Uint64(), r.Take(int(binary.LittleEndian.Uint32(data)))
	if r.Err() != nil || codec.Sum(stored)^key.hash() != sum {
		return nil, codec.ErrChecksum
	}
	return stored, nil
}

func appendFile(dst []byte, queue queueID, records []record) []byte {
	contents := binary.AppendUvarint(append(contentsFormat.Begin(32*len(records)), byte(queue)), uint64(len(records)))
	for _, r := range records {
		dst = append(dst, r.encoded...)
		contents = codec.AppendObjectID(append(contents, r.key.DB[:]...), r.key.Object)
		contents = binary.AppendUvarint(binary.AppendUvarint(contents, uint64(r.key.Offset)), uint64(r.bytes))
	}
	contents = codec.End(contents)
	return binary.LittleEndian.AppendUint32(append(dst, contents...), uint32(len(contents)))
}

// readContents lists the records of a file.
func readContents(v volume, f file) (queueID, []record, error) {
	end := f.bytes - trailerBytes
	if end < 0 {
		return 0, nil, errMalformed
	}
	trailer := make([]byte, trailerBytes)
	if _, err := v.readAt(f.number, trailer, end); err != nil {
		return 0, nil, err
	}
	length := int64(binary.LittleEndian.Uint32(trailer))
	if length > min(end, maxContentsBytes) {
		return 0, nil, errMalformed
	}
	contents := make([]byte, length)
	if _, err := v.readAt(f.number, contents, end-length); err != nil {
		return 0, nil, err
	}
	return decodeContents(contents, end-length)
}

// decodeContents decodes the contents that follow recordBytes of records.
func decodeContents(contents []byte, recordBytes int64) (queueID, []record, error) {
	body, err := contentsFormat.Open(contents)
	if err != nil {
		return 0, nil, errors.Join(errMalformed, err)
	}
	r := codec.NewReader(body)
	queue, records, offset := queueID(r.Byte()), make([]record, r.Count()), 0
	for i := range records {
		rec := &records[i]
		copy(rec.key.DB[:], r.Take(len(rec.key.DB)))
		rec.key.Object, rec.key.Offset = r.ObjectID(), uint32(r.UvarintUpTo(math.MaxUint32))
		rec.offset, rec.bytes = offset, int(r.UvarintUpTo(maxRecordBytes))
		if offset = rec.end(); rec.bytes < recordHeaderBytes || offset > maxSegmentBytes {
			r.Fail(errMalformed)
		}
	}
	if r.Finish() != nil || queue >= queueCount || int64(offset) != recordBytes {
		return 0, nil, errMalformed
	}
	return queue, records, nil
}
