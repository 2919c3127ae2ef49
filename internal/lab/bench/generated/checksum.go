package generated

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/bits"
)

// A pointer holds its target's checksum, so an honest root could be made only by hashing the
// whole tree. But XXH3 guards against accidents and is not cryptographic. It adds its input into
// eight accumulators, a stripe of 64 bytes at a time, and two stripes that we choose can bring
// those to any value. So each page ends in padding that gives it a checksum chosen beforehand.
//
// The constants and the steps are those of the XXH3 specification, for inputs of over 240 bytes.

const (
	stripeBytes     = 64
	stripesPerBlock = 16
	// These are offsets into the secret.
	scrambleSecret, lastStripeSecret, mergeSecret = 128, 121, 11

	prime32a, prime32b, prime32c = 2654435761, 2246822519, 3266489917
	prime64a, prime64b, prime64c = 11400714785074694791, 14029467366897019727, 1609587929392839161
	prime64d, prime64e           = 9650029242287828579, 2870177450012600261

	// skippableMagic begins a zstd frame that decoders pass over. Its length comes next.
	skippableMagic       = 0x184D2A50
	skippableHeaderBytes = 8
)

var secret, _ = hex.DecodeString("" +
	"b8fe6c3923a44bbe7c01812cf721ad1cded46de9839097db7240a4a4b7b3671fcb79e64eccc0e578825ad07dccff7221" +
	"b8084674f743248ee03590e6813a264c3c2852bb91c300cb88d0658b1b532ea371644897a20df94e3819ef46a9deacd8" +
	"a8fa763fe39c343ff9dcbbc7c70b4f1d8a51e04bcdb45931c89f7ec9d9787364eac5ac8334d3ebc3c581a0fffa1363eb" +
	"170ddd51b7f0da49d316552629d4689e2b16be587d47a1fc8ff8b8d17ad031ce45cb3a8f95160428afd7fbcabb4b407e")

func word(b []byte, offset int) uint64 { return binary.LittleEndian.Uint64(b[offset:]) }

type accumulators [8]uint64

// goal returns the accumulators that the page with a given serial number is to end with.
func goal(serial uint64) accumulators { return accumulators{serial * prime64b} }

// paddedLength returns the shortest length to which pad can bring a block of blockBytes.
func paddedLength(blockBytes int) int {
	stripes := max((blockBytes+skippableHeaderBytes+stripeBytes-1)/stripeBytes+2, 4)
	if stripes%stripesPerBlock == 1 { // the accumulators would be scrambled between our two stripes
		stripes++
	}
	return stripes * stripeBytes
}

// plannedSum returns the checksum of what pad makes of any block.
func plannedSum(length int, serial uint64) uint64 {
	acc, sum := goal(serial), uint64(length)*prime64a
	for i := 0; i < len(acc); i += 2 {
		high, low := bits.Mul64(acc[i]^word(secret, mergeSecret+8*i), acc[i+1]^word(secret, mergeSecret+8*i+8))
		sum += high ^ low
	}
	sum = (sum ^ sum>>37) * 0x165667919e3779f9
	return sum ^ sum>>32
}

// pad extends a block that ends in a zstd frame to a length that paddedLength has returned.
func pad(block []byte, length int, serial uint64) ([]byte, error) {
	fillBytes := length - len(block) - skippableHeaderBytes
	if fillBytes < 2*stripeBytes {
		return nil, fmt.Errorf("a page of %d bytes does not fit the %d that were planned from samples", len(block), length)
	}
	block = binary.LittleEndian.AppendUint32(block, skippableMagic)
	block = binary.LittleEndian.AppendUint32(block, uint32(fillBytes))
	block = append(block, make([]byte, fillBytes)...)

	free := length/stripeBytes - 2 // the first of our two stripes
	have, want := accumulate(block[:free*stripeBytes]), goal(serial)
	for lane := range have {
		// A lane adds itself to its neighbour's accumulator, and to its own the product of its two halves
		// after XOR with the secret. If one half equals the secret's, that product is zero.
		const lowHalf = 1<<32 - 1
		missing := want[lane^1] - have[lane^1]
		lowOfFirst := word(secret, 8*(free%stripesPerBlock+lane)) & lowHalf
		second := word(secret, lastStripeSecret+8*lane)&^lowHalf | (missing-lowOfFirst)&lowHalf
		binary.LittleEndian.PutUint64(block[free*stripeBytes+8*lane:], missing-second)
		binary.LittleEndian.PutUint64(block[(free+1)*stripeBytes+8*lane:], second)
	}
	return block, nil
}

// accumulate returns the state of XXH3 after some whole stripes, when more input follows.
func accumulate(data []byte) accumulators {
	acc := accumulators{prime32c, prime64a, prime64b, prime64c, prime64d, prime32b, prime64e, prime32a}
	for stripe := range len(data) / stripeBytes {
		for lane := range acc {
			value := word(data, stripe*stripeBytes+8*lane)
			mixed := value ^ word(secret, 8*(stripe%stripesPerBlock+lane))
			acc[lane^1] += value
			acc[lane] += uint64(uint32(mixed)) * (mixed >> 32)
		}
		if stripe%stripesPerBlock == stripesPerBlock-1 {
			for lane := range acc {
				acc[lane] = (acc[lane] ^ acc[lane]>>47 ^ word(secret, scrambleSecret+8*lane)) * prime32a
			}
		}
	}
	return acc
}
