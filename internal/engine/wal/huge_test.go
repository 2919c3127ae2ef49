package wal

import (
	"io"
	"runtime"
	"slices"
	"testing"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/codec"
)

func TestAHugeGroupIsNeverHeldWhole(t *testing.T) {
	var payloads []byte
	for _, size := range []int{1, 2, hugeBytes} {
		payloads = codec.AppendBytes(payloads, make([]byte, size))
	}
	whole := Group{First: 5, Times: []base.Timestamp{1, 2, 3}, Body: codec.Compress(nil, payloads)}
	replay := func(g Group, after base.Seq) (sizes []int64, err error) {
		_, err = Log{}.ReplayWithin(t.Context(), []Group{g}, base.Commit{Seq: after}, 2*hugeBytes, func(Record) error { return nil }, func(_ base.Commit, payload io.Reader) error {
			size, err := io.Copy(io.Discard, payload)
			sizes = append(sizes, size)
			return err
		})
		return sizes, err
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	sizes, err := replay(whole, 5)
	runtime.ReadMemStats(&after)
	if allocated := after.TotalAlloc - before.TotalAlloc; err != nil || !slices.Equal(sizes, []int64{2, hugeBytes}) || allocated > hugeBytes/2 {
		t.Errorf("it took %d bytes to replay records of %v: %v", allocated, sizes, err)
	}
	cut, fewer, late := whole, whole, whole
	cut.Body, fewer.Times, late.First = whole.Body[:len(whole.Body)-9], whole.Times[:2], 7
	for name, g := range map[string]Group{"is cut short": cut, "has a record too many": fewer, "leaves a gap": late} {
		if _, err := replay(g, 5); !base.IsCorruption(err) {
			t.Errorf("a group that %s gave %v", name, err)
		}
	}
}
