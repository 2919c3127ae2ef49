package codec

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/base"
)

var format = Format{Magic: "TEST", Version: 2}

func seal(f Format, body string) []byte { return End(append(f.Begin(len(body)), body...)) }

// Objects in the store outlive any version of the library.
func TestSumIsStable(t *testing.T) {
	if got := Sum(nil); got != 0x2d06800538d394c2 {
		t.Fatalf("got %#x, which is not XXH3's sum of nothing", got)
	}
}

func TestEnvelopeCatchesEveryFlipAndCut(t *testing.T) {
	object := seal(format, "body")
	if body, err := format.Open(object); err != nil || string(body) != "body" {
		t.Fatalf("got %q, %v", body, err)
	}
	for bit := range 8 * len(object) {
		flipped := bytes.Clone(object)
		flipped[bit/8] ^= 1 << (bit % 8)
		for _, bad := range [][]byte{flipped, object[:bit/8]} {
			if _, err := format.Open(bad); err == nil {
				t.Fatalf("opened %x", bad)
			}
		}
	}
}

func TestEnvelopeNamesOtherFormats(t *testing.T) {
	for want, other := range map[string]Format{`"ELSE"`: {"ELSE", 2, 0}, "version 1": {"TEST", 1, 0}, "version 3": {"TEST", 3, 0}} {
		if _, err := format.Open(seal(other, "")); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}

func TestEnvelopeOpensVersionsBackToTheOldest(t *testing.T) {
	reader := Format{Magic: "TEST", Version: 3, Oldest: 2}
	for version, want := range []bool{false, false, true, true, false} {
		if _, err := reader.Open(seal(Format{Magic: "TEST", Version: byte(version)}, "")); (err == nil) != want {
			t.Errorf("version %d: got %v", version, err)
		}
	}
}

func TestCompress(t *testing.T) {
	noise := make([]byte, 5000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	for _, c := range []struct {
		src      []byte
		maxBytes int
	}{{nil, 2}, {[]byte("short"), 7}, {noise, 5003}, {make([]byte, 3<<20), 1000}} {
		block, kept := bytes.CutPrefix(Compress([]byte("before"), c.src), []byte("before"))
		got, err := Decompress(block, len(c.src))
		if !kept || err != nil || !bytes.Equal(got, c.src) || len(block) > c.maxBytes {
			t.Errorf("%d bytes became %d and then %d: %v", len(c.src), len(block), len(got), err)
		}
		if _, err := Decompress(block, len(c.src)-1); err == nil && len(c.src) > 0 {
			t.Errorf("%d bytes passed a lower limit", len(c.src))
		}
	}
}

func TestDecompressHoldsAFrameToItsStatedSize(t *testing.T) {
	frame := Compress(nil, make([]byte, 1000))[3:]
	for _, size := range []uint64{0, 999, 1001} {
		if _, err := Decompress(append(binary.AppendUvarint([]byte{methodZstd}, size), frame...), 1<<20); err == nil {
			t.Errorf("1000 bytes passed as %d", size)
		}
	}
}

func TestReaderStopsAtItsFirstFailure(t *testing.T) {
	r := NewReader([]byte{9, 1, 2})
	if r.UvarintUpTo(8) != 0 || r.Byte() != 0 || r.Len() != 0 || !strings.Contains(r.Finish().Error(), "over its limit") {
		t.Errorf("got %v", r.Err())
	}
	if r := NewReader([]byte{1, 2}); r.Byte() != 1 || r.Err() != nil || r.Finish() == nil {
		t.Error("Finish passed a byte left over")
	}
}

func FuzzDecompress(f *testing.F) {
	f.Add(Compress(nil, []byte("short")))
	f.Add(Compress(nil, bytes.Repeat([]byte("long"), 100)))
	f.Fuzz(func(t *testing.T, block []byte) {
		if data, _ := Decompress(block, 1000); len(data) > 1000 {
			t.Fatalf("%d bytes", len(data))
		}
		if got, err := Decompress(Compress(nil, block), len(block)); err != nil || !bytes.Equal(got, block) {
			t.Fatalf("came back as %x, %v", got, err)
		}
	})
}

func FuzzEnvelope(f *testing.F) {
	f.Add(seal(format, "body"))
	f.Fuzz(func(t *testing.T, object []byte) {
		if body, err := format.Open(object); err == nil && !bytes.Equal(seal(format, string(body)), object) {
			t.Fatalf("opened as %x", body)
		}
	})
}

func FuzzReader(f *testing.F) {
	ref := base.BlobRef{ID: base.ObjectID{Epoch: 1<<32 - 1, Number: 1 << 40}, Bytes: base.ChunkBytes + 1, Sums: []uint64{1, 2}}
	whole := AppendBytes(AppendBlobRef(nil, ref), []byte("text"))
	for n := range len(whole) + 1 {
		f.Add(whole[:n])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		r := NewReader(data)
		got, text := r.BlobRef(), r.Bytes()
		if bytes.HasPrefix(whole, data) && (r.Finish() == nil && reflect.DeepEqual(got, ref)) != (len(data) == len(whole)) {
			t.Fatalf("%d of %d bytes gave %v, %v", len(data), len(whole), got, r.Err())
		}
		if r.Finish() != nil {
			return
		}
		r = NewReader(AppendBytes(AppendBlobRef(nil, got), text))
		if !reflect.DeepEqual(r.BlobRef(), got) || !bytes.Equal(r.Bytes(), text) || r.Finish() != nil {
			t.Fatalf("%v and %q did not come back", got, text)
		}
	})
}
