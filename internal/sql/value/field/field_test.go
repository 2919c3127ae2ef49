package field

import (
	"encoding/binary"
	"testing"

	"pgregory.net/rapid"
)

// A varint is read in three ways, by its length and by how near it is to the end of the row.
func TestNumbersOfEveryLengthAreReadAnywhereInARow(t *testing.T) {
	for shift := range 64 {
		for _, n := range []int64{1 << shift, 1<<shift - 1, -1 << shift, 0x5555555555555555 >> shift} {
			for after := range 10 {
				whole := AppendNumber(nil, 1, n)
				if f, size := Read(append(whole, make([]byte, after)...)); f.Number != n || size != len(whole) {
					t.Fatalf("%d before %d bytes is read as %d, in %d bytes", n, after, f.Number, size)
				} else if _, size := Read(whole[:len(whole)-1]); size != 0 {
					t.Fatalf("%d is read without its last byte", n)
				}
			}
		}
	}
}

func TestAnyBytesAreReadAsTheStandardLibraryReadsThem(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		data := rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 2, 0x7f, 0x80, 0x81, 0xaa, 0xff, 0xff, 0xff}), 0, 12).Draw(t, "data")
		want, wantSize := binary.Varint(data)
		if f, size := Read(append([]byte{byte(Number)}, data...)); wantSize <= 0 && size != 0 || wantSize > 0 && (f.Number != want || size != 1+wantSize) {
			t.Fatalf("got %d in %d bytes, want %d in %d", f.Number, size, want, wantSize)
		}
	})
}

func TestAShortDecimalIsReadAsAnyOther(t *testing.T) {
	short := 0
	for head := range 256 {
		for _, coefficient := range []string{"", "\x07", "\xff\x01\xff\xff\xff\xff\xfe", "\x7f\xff\xff\xff\xff\xff\xff\xff"} {
			if b := append([]byte{byte(head)}, coefficient...); IsShortDecimal(b) {
				short++
				units, places := ShortDecimal(b)
				if want, exponent, ok := ParseUnits(b); !ok || units != want || places != int(-exponent) {
					t.Fatalf("%x is read as %d with %d places", b, units, places)
				}
			}
		}
	}
	if short != 3*64 {
		t.Errorf("%d are short", short)
	}
}

func TestFindPassesOverWhatReadReads(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var data []byte
		for _, id := range rapid.SliceOfN(rapid.SampledFrom([]ID{0, 1, 2, 31, 32, 63, 64}), 1, 8).Draw(t, "ids") {
			switch rapid.IntRange(0, 2).Draw(t, "wire") {
			case 0:
				data = AppendNull(data, id)
			case 1:
				data = AppendNumber(data, id, -1<<rapid.IntRange(0, 63).Draw(t, "bits"))
			default:
				data = AppendBytes(data, id, make([]byte, rapid.SampledFrom([]int{0, 1, 7, 127, 128}).Draw(t, "length")))
			}
		}
		data = data[:len(data)-rapid.IntRange(0, min(2, len(data)-1)).Draw(t, "cut")]
		unwanted := ^(uint64(1) << rapid.SampledFrom([]int{0, 2, 32, 40}).Draw(t, "wanted"))
		var want Field
		wantEnd := 0
		for wantEnd < len(data) {
			f, size := Read(data[wantEnd:])
			want, wantEnd = f, wantEnd+size
			if size == 0 {
				wantEnd = 0
			}
			if size == 0 || unwanted>>f.ID()&1 == 0 {
				break
			}
		}
		if got, end := Find(data, 0, unwanted); end != wantEnd || end != 0 && got != want {
			t.Fatalf("got %v up to %d, want %v up to %d", got, end, want, wantEnd)
		}
	})
}
