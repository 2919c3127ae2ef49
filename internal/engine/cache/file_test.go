package cache

import (
	"bytes"
	"encoding/hex"
	"math/rand/v2"
	"testing"

	"github.com/varvedb/varve/internal/base/codec"
)

func sampleFile() []byte {
	return appendFile(nil, provenQueue, []record{newRecord(keyOf(101), []byte("page")), newRecord(keyOf(2), nil)})
}

func TestFileFormatIsStable(t *testing.T) {
	const want = "04000000afc0fdc4fdac1e907061676500000000c20eee3182a24fcf56434143010102010000000000000000" +
		"000000000000000101a01f10010000000000000000000000000000000100c03e0cfb3fc398182e02c6390000" +
		"00"
	if got := hex.EncodeToString(sampleFile()); got != want {
		t.Errorf("got %s", got)
	}
}

// oneFile is a volume that can only be read.
type oneFile struct {
	volume
	data []byte
}

func (v oneFile) readAt(_ uint64, p []byte, offset int64) (int, error) {
	return copy(p, v.data[offset:]), nil
}

func FuzzFile(f *testing.F) {
	f.Add(sampleFile())
	f.Fuzz(func(t *testing.T, data []byte) {
		openRecord(keyOf(101), data)
		_, records, _ := readContents(oneFile{data: data}, file{bytes: int64(len(data))})
		for _, r := range records {
			stored, err := openRecord(r.key, data[r.offset:r.end()])
			if err == nil && !bytes.HasPrefix(data[r.offset:], newRecord(r.key, stored).encoded) {
				t.Errorf("record %+v does not encode back", r)
			}
		}
	})
}

// FuzzContents gets past the checksum, which FuzzFile hardly can.
func FuzzContents(f *testing.F) {
	const recordBytes = 2*recordHeaderBytes + 4
	sample := sampleFile()
	body, _ := contentsFormat.Open(sample[recordBytes : len(sample)-trailerBytes])
	f.Add(body, int64(recordBytes))
	f.Fuzz(func(t *testing.T, body []byte, recordBytes int64) {
		_, records, _ := decodeContents(codec.End(append(contentsFormat.Begin(0), body...)), recordBytes)
		for _, r := range records {
			p := placeOf(maxSegmentID, r)
			if p.segment() != maxSegmentID || p.offset() != r.offset || p.bytes() < r.bytes || int64(r.end()) > recordBytes {
				t.Errorf("record %+v has place %x", r, p)
			}
		}
	})
}

func TestIndexStaysSmallAndRight(t *testing.T) {
	const perSegment, liveSegments = 1000, 100
	var newest segmentID
	x := index{exists: func(id segmentID) bool { return id+liveSegments > newest }}
	var hashes []uint64
	at := func(i int) place { return placeOf(segmentID(1+i/perSegment), record{offset: i % perSegment, bytes: 1}) }
	rng := rand.New(rand.NewPCG(1, 1))
	for i := range 4 * liveSegments * perSegment {
		hashes, newest = append(hashes, rng.Uint64()), at(i).segment()
		x.set(hashes[i], at(i))
	}
	for i := len(hashes) - liveSegments*perSegment; i < len(hashes); i++ {
		if got := x.get(hashes[i]); got != at(i) {
			t.Fatalf("entry %d is at %x, not %x", i, got, at(i))
		}
	}
	if perEntry := x.bytes() / (liveSegments * perSegment); perEntry > 18 {
		t.Errorf("%d bytes for each entry", perEntry)
	}
}
