package sim

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"strconv"

	"github.com/zeebo/xxh3"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/kv"
)

// Clients work on a few numbered keys. Each commit also writes a mark, a key of
// its own that nothing reads or deletes, by which it is known in the log and in
// the tree.
const keyPrefix, markPrefix = "k", "m"

func keyOf(key int) []byte { return fmt.Appendf(nil, "%s%04d", keyPrefix, key) }

func spanOf(s step) kv.Span { return kv.Span{Start: keyOf(s.key), End: keyOf(s.end)} }

func markOf(o *op) kv.Write {
	return kv.Write{Key: fmt.Appendf(nil, "%s%06d", markPrefix, o.id), Value: kv.NewValue(nil)}
}

// numberIn returns the number in a key or a mark, or -1.
func numberIn(key []byte, prefix string) int {
	digits, ok := bytes.CutPrefix(key, []byte(prefix))
	if n, err := strconv.Atoi(string(digits)); ok && err == nil {
		return n
	}
	return -1
}

// drawValue returns data that no other write has, and perhaps a blob to go with it.
func (c *client) drawValue(o *op) (data, blob []byte) {
	size := c.dice.IntN(60)
	if c.dice.chance(c.large) {
		// One of the larger is staged; a backlog of three of the smaller is spilled.
		size = oneOf(c.dice, 400<<10, 400<<10, 600<<10)
	}
	if c.dice.chance(c.world.plan.blobs) {
		blob = c.dice.noise(1 + c.dice.IntN(4<<10))
	}
	return append(fmt.Appendf(nil, "%d.%d ", o.id, len(o.steps)), c.dice.noise(size)...), blob
}

// noise returns bytes that do not compress.
func (d dice) noise(n int) []byte {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], d.Uint64())
	data := make([]byte, n)
	rand.NewChaCha8(seed).Read(data)
	return data
}

// digest is what the model keeps of a value: who wrote it, and a hash of the rest.
func digest(data, blob []byte) string {
	writer, _, _ := bytes.Cut(data, []byte(" "))
	return fmt.Sprintf("%.12s/%08x", writer, uint32(xxh3.HashSeed(blob, xxh3.Hash(data))))
}

// source is somewhere to read from: a snapshot, a transaction or a checkpoint.
type source struct {
	get  func(context.Context, []byte) (kv.Value, error)
	scan func(context.Context, kv.Span, kv.Direction) kv.Iterator
	blob func(context.Context, base.BlobRef) ([]byte, error)
}

// answer does a get or a scan, and returns the step with what it was told.
func (s source) answer(ctx context.Context, st step) (step, error) {
	if st.kind == get {
		value, err := s.get(ctx, keyOf(st.key))
		if err == nil {
			st.value, err = s.digest(ctx, value)
		}
		return st, err
	}
	dir := kv.Ascending
	if st.descending {
		dir = kv.Descending
	}
	it := s.scan(ctx, spanOf(st), dir)
	defer it.Close()
	for len(st.rows) < st.limit && it.Next() {
		value, err := s.digest(ctx, it.Value())
		if err != nil {
			return st, err
		}
		st.rows = append(st.rows, row{numberIn(it.Key(), keyPrefix), value})
	}
	return st, it.Err()
}

func (s source) digest(ctx context.Context, v kv.Value) (_ string, err error) {
	if !v.Exists() {
		return "", nil
	}
	var blob []byte
	if v.HasBlobs() {
		blob, err = s.blob(ctx, v.Blobs()[0])
	}
	return digest(v.Data(), blob), err
}
