package wal

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/codec"
)

// hugeBytes is the size, stored or decoded, above which a group is read as a stream. A larger node may have written it.
const hugeBytes = replayAheadBytes

// ApplyStream takes the payload of a record, and must read it to its end. Its error means that the payload makes no sense.
type ApplyStream func(base.Commit, io.Reader) error

func (g Group) isHuge() bool { return g.Spill.Bytes > hugeBytes || g.DecodedBytes() > hugeBytes }

// stream calls apply with each of a group's records after a commit, and holds only a few chunks of its body at once.
func (l Log) stream(ctx context.Context, g Group, after base.Seq, apply ApplyStream) error {
	if g.First > after+1 || g.Last().Seq <= after {
		return l.Corrupted(after+1, fmt.Errorf("missing: the next record is %d", g.First))
	}
	spill := &spillReader{read: func(c base.Chunks) ([]byte, error) { return l.Blobs.ReadChunks(ctx, g.Spill, c) }, left: g.Spill.AllChunks()}
	body := io.Reader(spill)
	if len(g.Body) > 0 {
		body = bytes.NewReader(g.Body)
	}
	err := codec.DecompressStream(body, maxGroupBytes, func(payloads *bufio.Reader) error {
		for i := range g.Times {
			size, err := binary.ReadUvarint(payloads)
			if err != nil {
				return err
			}
			payload := &io.LimitedReader{R: payloads, N: int64(size)}
			if commit := g.commit(i); commit.Seq > after {
				err = apply(commit, payload)
			} else {
				_, err = io.Copy(io.Discard, payload)
			}
			if err != nil {
				return err
			} else if payload.N != 0 {
				return errors.New("a record is shorter than it says")
			}
		}
		return nil
	})
	if err != nil {
		return cmp.Or(spill.failure, l.Corrupted(g.First, err))
	}
	return nil
}

// spillReader reads a blob in order.
type spillReader struct {
	read    func(base.Chunks) ([]byte, error)
	left    base.Chunks
	data    []byte
	failure error // of the store, which says nothing against the log
}

func (r *spillReader) Read(p []byte) (int, error) {
	const chunksAtOnce = hugeBytes / 2 / base.ChunkBytes
	if len(r.data) == 0 && r.failure == nil && r.left.First < r.left.End {
		next := base.Chunks{First: r.left.First, End: min(r.left.End, r.left.First+chunksAtOnce)}
		r.data, r.failure = r.read(next)
		r.left.First = next.End
	}
	if len(r.data) == 0 {
		return 0, cmp.Or(r.failure, io.EOF)
	}
	n := copy(p, r.data)
	r.data = r.data[n:]
	return n, nil
}
