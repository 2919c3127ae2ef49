package output

import (
	"encoding/binary"

	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/zeebo/xxh3"
)

// Digest is a running hash.
type Digest uint64

// AddString adds a string.
func (d *Digest) AddString(s string) { *d = Digest(xxh3.HashStringSeed(s, uint64(*d))) }

// AddNumber adds a number.
func (d *Digest) AddNumber(n uint64) {
	var b [8]byte
	binary.LittleEndian.PutUint64(b[:], n)
	*d = Digest(xxh3.HashSeed(b[:], uint64(*d)))
}

func (d *Digest) addValue(v sqltypes.Value) {
	if v.IsNull() {
		*d++
	}
	*d = Digest(xxh3.HashSeed(v.Raw(), uint64(*d)))
}
