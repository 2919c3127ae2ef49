package record

import (
	"encoding/binary"
	"math/rand/v2"
)

// ImageOf returns the bytes that a transaction stores: mostly a thumbnail, and
// now and then several megabytes.
func ImageOf(id ID) []byte {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], uint64(id))
	source := rand.NewChaCha8(seed)
	random, limit := rand.New(source), 200<<10
	if random.IntN(25) == 0 {
		limit = 6 << 20
	}
	image := make([]byte, 1+random.IntN(limit))
	source.Read(image)
	return image
}
