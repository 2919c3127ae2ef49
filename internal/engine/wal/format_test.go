package wal

import (
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/codec"
)

func sampleSegment() *Segment {
	body := codec.Compress(nil, codec.AppendBytes(codec.AppendBytes(nil, []byte("one")), []byte("two")))
	return &Segment{
		DB: base.DatabaseID{1}, Epoch: 2, Slot: 30, Nonce: 4, Durable: 50, Trail: []base.Slot{27, 9},
		Groups: []Group{
			{First: 51, Times: []base.Timestamp{600, 700}, Body: body},
			{First: 53, Times: []base.Timestamp{800}, Spill: base.BlobRef{Bytes: 9, Sums: []uint64{10}}},
		},
	}
}

func TestSegmentSurvivesOnlyUndamaged(t *testing.T) {
	data := sampleSegment().encode()
	got, err := DecodeSegment(data)
	if diff := cmp.Diff(sampleSegment(), got); err != nil || diff != "" {
		t.Fatal(err, diff)
	}
	for i := range data {
		if _, err := DecodeSegment(data[:i]); err == nil {
			t.Errorf("accepted the first %d bytes", i)
		}
		data[i] ^= 1
		if _, err := DecodeSegment(data); err == nil {
			t.Errorf("accepted damage to byte %d", i)
		}
		data[i] ^= 1
	}
	if _, err := (Log{}).decodeSlot(2, 30, data); err == nil {
		t.Error("accepted another database's segment")
	}
}

// The fuzzers wrap their input in a valid envelope, to get past the checksum.
func fuzzGroups(f *testing.F, format codec.Format, seed []byte, decode func([]byte) ([]Group, error)) {
	f.Add(seed)
	f.Fuzz(func(t *testing.T, body []byte) {
		groups, err := decode(codec.End(append(format.Begin(0), body...)))
		if err != nil {
			return
		}
		for i, g := range groups {
			if i > 0 && checkFollows(groups[i-1].Last(), g) != nil {
				t.Fatal("accepted a gap")
			}
			if records, err := g.Decode(g.Body); err == nil && len(records) != len(g.Times) {
				t.Fatal("lost a record")
			}
		}
	})
}

func FuzzSegment(f *testing.F) {
	seed, _ := segmentFormat.Open(sampleSegment().encode())
	fuzzGroups(f, segmentFormat, seed, func(data []byte) ([]Group, error) {
		s, err := DecodeSegment(data)
		if err != nil {
			return nil, err
		}
		return s.Groups, nil
	})
}

func FuzzArchive(f *testing.F) {
	fuzzGroups(f, archiveFormat, appendGroups(nil, sampleSegment().Groups), DecodeArchive)
}
