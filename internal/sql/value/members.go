package value

import (
	"encoding/binary"
	"strings"
	"unique"
)

// Members is the list of the names in an ENUM or a SET. Equal lists are ==. The zero Members is empty.
//
// A slice cannot be compared, so the list is one interned string, which the collector frees once no type has it:
//
//	| offset of each name, and of the end: uint32 ... | the names |
type Members struct{ packed unique.Handle[string] }

const offsetBytes = 4

// NewMembers returns the list of these names.
func NewMembers(names ...string) Members {
	if len(names) == 0 {
		return Members{}
	}
	offset := offsetBytes * (len(names) + 1)
	offsets := binary.LittleEndian.AppendUint32(make([]byte, 0, offset), uint32(offset))
	for _, name := range names {
		offset += len(name)
		offsets = binary.LittleEndian.AppendUint32(offsets, uint32(offset))
	}
	return Members{unique.Make(string(offsets) + strings.Join(names, ""))}
}

func (m Members) offset(i int) int {
	return int(binary.LittleEndian.Uint32([]byte(m.packed.Value()[offsetBytes*i:][:offsetBytes])))
}

// Len returns the number of names.
func (m Members) Len() int {
	if m == (Members{}) {
		return 0
	}
	return m.offset(0)/offsetBytes - 1
}

// Name returns the name at an index, which counts from 0.
func (m Members) Name(i int) string {
	if i >= m.Len() {
		panic("value: there is no such member")
	}
	return m.packed.Value()[m.offset(i):m.offset(i+1)]
}

// Names returns all the names, in a new slice.
func (m Members) Names() (names []string) {
	for i := range m.Len() {
		names = append(names, m.Name(i))
	}
	return names
}
