package page

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/varvedb/varve/internal/base/codec"
	"github.com/varvedb/varve/internal/engine/kv"
)

func rows(n int) (entries []kv.Write) {
	for i := range n {
		entries = append(entries, kv.Write{Key: fmt.Appendf(nil, "key%04d", i), Value: kv.NewValue([]byte("value"))})
	}
	return entries
}

func TestRoundTripAndSearch(t *testing.T) {
	key := rapid.SliceOfN(rapid.ByteRange(0, 3), 1, 5)
	rapid.Check(t, func(t *rapid.T) {
		keys := rapid.SliceOfN(key, 1, 100).Draw(t, "keys")
		slices.SortFunc(keys, bytes.Compare)
		keys = slices.CompactFunc(keys, bytes.Equal)
		entries := make([]kv.Write, len(keys))
		for i := range keys {
			entries[i] = kv.Write{Key: keys[i], Value: rapid.SliceOf(rapid.Byte()).Draw(t, "value")}
		}
		trailer := rapid.SliceOf(rapid.Byte()).Draw(t, "trailer")
		built, block := Encode(Interior, 3, entries, trailer)
		stored := bytes.Clone(block)
		p, err := Decode(block)
		if err != nil || !bytes.Equal(p, built) || !bytes.Equal(block, stored) {
			t.Fatalf("Decode gave another page, or changed the block: %v", err)
		}
		same := func(a, b kv.Write) bool { return bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Value, b.Value) }
		if p.Kind() != Interior || p.Level() != 3 || !bytes.Equal(p.Trailer(), trailer) || !slices.EqualFunc(p.Entries(), entries, same) {
			t.Fatalf("page holds %q and %q", p.Entries(), p.Trailer())
		}
		probe := key.Draw(t, "probe")
		want, wantFound := slices.BinarySearchFunc(keys, probe, bytes.Compare)
		if got, found := p.Search(probe); got != want || found != wantFound {
			t.Fatalf("Search = %d, %v; want %d, %v", got, found, want, wantFound)
		}
	})
}

func TestAppendingToAKeyLeavesThePageAlone(t *testing.T) {
	p, _ := Encode(Leaf, 0, rows(2), nil)
	before := bytes.Clone(p)
	_, _ = append(p.Key(0), 'x'), append(p.Value(0), 'x')
	if !bytes.Equal(p, before) {
		t.Fatal("the page changed")
	}
}

// plain returns a small page as it is before compression.
func plain(kind Kind, level int, trailer []byte) []byte {
	_, block := Encode(kind, level, rows(2), trailer)
	data, _ := codec.Decompress(block, MaxBytes)
	return data
}

func TestDecodeRefuses(t *testing.T) {
	const keysAt = headerBytes + 5*offsetBytes
	for want, corruption := range map[string]func([]byte) []byte{
		"truncated": func(p []byte) []byte { return p[:3] },
		"version 9": func(p []byte) []byte {
			p[0] = 9
			return p
		},
		"kind 7": func(p []byte) []byte {
			p[1] = 7
			return p
		},
		"at level 1": func(p []byte) []byte {
			p[2] = 1
			return p
		},
		"claims 0": func(p []byte) []byte {
			p[3] = 0
			return p
		},
		"claims 200": func(p []byte) []byte {
			p[3] = 200
			return p
		},
		"end at 4278": func(p []byte) []byte {
			p[headerBytes+7] = 0xff
			return p
		},
		"end at 53": func(p []byte) []byte { return append(p, 0) },
		"out of order": func(p []byte) []byte {
			p[keysAt] = 'z'
			return p
		},
		"entry 0": func(p []byte) []byte {
			p[keysAt+14] = 3
			return p
		},
		"no value": func(p []byte) []byte {
			p[keysAt-8], p[keysAt-4] = 0, 12
			return p
		},
	} {
		if _, err := Decode(codec.Compress(nil, corruption(plain(Leaf, 0, nil)))); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error with %q", err, want)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(plain(Leaf, 0, nil))
	f.Add(plain(Delta, 0, nil))
	f.Add(plain(Interior, 1, []byte("trailer")))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = Decode(data) // as a block, to reach the decompressor
		p, err := Decode(codec.Compress(nil, data))
		if err != nil {
			return
		}
		if again, _ := Encode(p.Kind(), p.Level(), p.Entries(), p.Trailer()); !bytes.Equal(again, p) {
			t.Fatalf("page %x is built again as %x", p, again)
		}
	})
}
