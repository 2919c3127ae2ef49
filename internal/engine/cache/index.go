package cache

// A place says where on disk a record is, and how it has fared:
//
//	| segment 25 bits | offset 23 | length 13 | replaced 1 | uses 2 |
//
// The length is in small units or, if its top bit is set, in large ones. It is rounded
// up; the record's header has the exact one.
type place uint64

const (
	smallUnitBytes, largeUnitBytes = 16, 1 << 10
	inLargeUnits                   = 1 << 12
	maxUnits                       = inLargeUnits - 1
	maxRecordBytes                 = maxUnits * largeUnitBytes
	maxSegmentID                   = 1<<25 - 1

	maxDiskUses       = 3
	replaced    place = 1 << 2
)

func placeOf(id segmentID, r record) place {
	length := (r.bytes + smallUnitBytes - 1) / smallUnitBytes
	if length > maxUnits {
		length = inLargeUnits | (r.bytes+largeUnitBytes-1)/largeUnitBytes
	}
	return place(id)<<39 | place(r.offset)<<16 | place(length)<<3
}

func (p place) bytes() int {
	length := int(p >> 3)
	if length&inLargeUnits != 0 {
		return length & maxUnits * largeUnitBytes
	}
	return length & maxUnits * smallUnitBytes
}

func (p place) segment() segmentID      { return segmentID(p >> 39) }
func (p place) offset() int             { return int(p >> 16 & (1<<23 - 1)) }
func (p place) uses() int               { return int(p & maxDiskUses) }
func (p place) withUses(uses int) place { return p&^maxDiskUses | place(min(uses, maxDiskUses)) }
func (p place) sameRecord(q place) bool { return p>>3 == q>>3 }

// index maps the hashes of keys to places, in 12-byte slots that the garbage
// collector need not scan. It keeps 40 bits of a hash. Two keys that share them
// take turns in one slot, and the record's checksum tells them apart.
//
// Nothing is deleted. A slot whose segment is gone stays until its table is
// next rebuilt, so a segment can be dropped without knowing what it held.
type index struct {
	tables [256]table // so many that rebuilding one is a short pause
	exists func(segmentID) bool
}

// A table is open-addressed, with linear probing.
type table struct {
	tags   []uint32 // zero in an empty slot
	places []place
	used   int
}

func (x *index) table(hash uint64) (t *table, tag uint32) {
	return &x.tables[uint8(hash)], max(uint32(hash>>32), 1)
}

// seek returns the slot that holds tag, or the empty one where it belongs.
func (t *table) seek(tag uint32) int {
	i := scale(uint64(tag)<<32, len(t.tags))
	for t.tags[i] != tag && t.tags[i] != 0 {
		i++
		if i == len(t.tags) {
			i = 0
		}
	}
	return i
}

// get returns the place last set for hash, whose segment may be gone, or zero.
func (x *index) get(hash uint64) place {
	t, tag := x.table(hash)
	if t.used == 0 {
		return 0
	}
	return t.places[t.seek(tag)]
}

func (x *index) set(hash uint64, p place) {
	t, tag := x.table(hash)
	if t.used >= len(t.tags)*7/8 {
		*t = t.rebuilt(x.exists)
	}
	t.set(tag, p)
}

func (t *table) set(tag uint32, p place) {
	i := t.seek(tag)
	if t.tags[i] == 0 {
		t.used++
	}
	t.tags[i], t.places[i] = tag, p
}

// rebuilt returns the live slots in a table that is 70% full. It spoils t.
func (t *table) rebuilt(exists func(segmentID) bool) table {
	live := 0
	for i, p := range t.places {
		if p != 0 && exists(p.segment()) {
			t.tags[live], t.places[live] = t.tags[i], p
			live++
		}
	}
	slots := live*10/7 + 8
	next := table{tags: make([]uint32, slots), places: make([]place, slots)}
	for i := range live {
		next.set(t.tags[i], t.places[i])
	}
	return next
}

func (x *index) bytes() (n int64) {
	for i := range x.tables {
		n += 12 * int64(len(x.tables[i].tags))
	}
	return n
}
