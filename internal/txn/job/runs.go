package job

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/codec"
	"github.com/varvedb/varve/internal/engine/kv"
)

// A run is a sequence of blocks, each compressed and stored as a blob. A block's row holds
//
//	| first key length uvarint | first key | last key length uvarint | last key |
//
// and refers to that blob, and then to every blob that the block's entries do. So the ledger
// keeps all of them for just as long as the row is there.

// maxBlockBytes leaves room for the largest entry at the end of a full block.
const maxBlockBytes = 4 * kv.MaxValueBytes

// source visits entries in key order.
type source func(ctx context.Context, visit func(Entry) error) error

// openBlock is a block that is being filled.
type openBlock struct {
	entries     block
	first, last []byte
	blobs       []base.BlobRef
}

func (b *openBlock) add(e Entry) {
	if len(b.entries) == 0 {
		b.first = e.Key
	}
	b.entries, b.last = b.entries.append(e), e.Key
	if e.Value.HasBlobs() {
		b.blobs = append(b.blobs, e.Value.Blobs()...)
	}
}

// storedBlock is the value of a block's row, and the upload that it refers to.
type storedBlock struct {
	row     kv.Value
	uploads *Uploads
}

func (j *Job) storeBlock(ctx context.Context, b *openBlock) (storedBlock, error) {
	var data []byte
	j.processors.use(func() { data = codec.Compress(nil, b.entries) })
	uploads := &Uploads{job: j}
	ref, err := uploads.Upload(ctx, data)
	if err != nil {
		return storedBlock{}, err
	}
	bounds := codec.AppendBytes(codec.AppendBytes(nil, b.first), b.last)
	return storedBlock{kv.NewValue(bounds, slices.Insert(b.blobs, 0, ref)...), uploads}, uploads.wait(ctx)
}

// writeRun stores entries as the run after the complete ones. The caller must then count it as complete.
func (j *Job) writeRun(ctx context.Context, entries source) error {
	prefix, number := j.runPrefix(j.state.NextRun), uint32(0)
	var waiting []storedBlock
	commit := func(ctx context.Context) error {
		var rows kv.Batch
		for _, b := range waiting {
			defer b.uploads.release()
			rows.Writes = append(rows.Writes, kv.Write{Key: binary.BigEndian.AppendUint32(prefix, number), Value: b.row})
			number++
		}
		waiting = nil
		return j.commit(ctx, rows)
	}
	produce := func(ctx context.Context, start func(task[storedBlock]) error) error {
		return j.cutIntoBlocks(ctx, entries, func(b *openBlock) error {
			return start(func(ctx context.Context) (storedBlock, error) { return j.storeBlock(ctx, b) })
		})
	}
	err := inOrder(ctx, j.Limits.Blocks, produce, func(ctx context.Context, b storedBlock) error {
		waiting = append(waiting, b)
		if len(waiting) < j.Limits.BlockRows {
			return nil
		}
		return commit(ctx)
	})
	if err != nil || len(waiting) == 0 {
		return err
	}
	return commit(ctx)
}

func (j *Job) cutIntoBlocks(ctx context.Context, entries source, visit func(*openBlock) error) error {
	open := new(openBlock)
	err := entries(ctx, func(e Entry) error {
		open.add(e)
		if len(open.entries) < j.Limits.BlockBytes {
			return nil
		}
		full := open
		open = &openBlock{entries: make(block, 0, j.Limits.BlockBytes*9/8)}
		return visit(full)
	})
	if err != nil || len(open.entries) == 0 {
		return err
	}
	return visit(open)
}

// discardPartialRun clears what an earlier attempt had written of the run after the complete ones.
func (j *Job) discardPartialRun(ctx context.Context) error {
	span := kv.Prefix(j.runPrefix(j.state.NextRun))
	found, err := j.list(ctx, span, kv.Ascending, 1)
	if err != nil || len(found) == 0 {
		return err
	}
	return j.commit(ctx, kv.Batch{Clears: []kv.Span{span}})
}

// blockRef is a block's row, decoded.
type blockRef struct {
	first, last []byte
	blob        base.BlobRef
}

// runReader lists a run's blocks, a few at a time.
type runReader struct {
	unlisted kv.Span
	listed   []blockRef // empty only at the end of the run
}

func (j *Job) listMore(ctx context.Context, r *runReader) error {
	rows, err := j.list(ctx, r.unlisted, kv.Ascending, j.Limits.BlockRows)
	for _, row := range rows {
		data, blobs := row.Value.Split()
		bounds := codec.NewReader(data)
		first, last := bounds.Bytes(), bounds.Bytes()
		if bounds.Finish() != nil || len(blobs) == 0 {
			return fmt.Errorf("the row of a sorted run's block is malformed: %q", row.Key)
		}
		r.listed, r.unlisted.Start = append(r.listed, blockRef{first, last, blobs[0]}), kv.Successor(row.Key)
	}
	return err
}

// eachBlock visits the blocks of the first few runs, in order of their first keys.
func (j *Job) eachBlock(ctx context.Context, runs int, visit func(blockRef) error) error {
	readers := make([]*runReader, runs)
	for i := range readers {
		readers[i] = &runReader{unlisted: kv.Prefix(j.runPrefix(j.state.FirstRun + uint32(i)))}
		if err := j.listMore(ctx, readers[i]); err != nil {
			return err
		}
	}
	for {
		readers = slices.DeleteFunc(readers, func(r *runReader) bool { return len(r.listed) == 0 })
		if len(readers) == 0 {
			return nil
		}
		next := slices.MinFunc(readers, func(a, b *runReader) int { return bytes.Compare(a.listed[0].first, b.listed[0].first) })
		if err := visit(next.listed[0]); err != nil {
			return err
		}
		next.listed = next.listed[1:]
		if len(next.listed) == 0 {
			if err := j.listMore(ctx, next); err != nil {
				return err
			}
		}
	}
}

// mergeRuns returns the entries of the first few runs whose keys are above after.
func (j *Job) mergeRuns(runs int, after []byte) source {
	return func(ctx context.Context, visit func(Entry) error) error {
		m := merger{emit: func(e Entry) error {
			if after != nil && bytes.Compare(e.Key, after) <= 0 {
				return nil
			}
			return visit(e)
		}}
		fetch := func(ctx context.Context, start func(task[block]) error) error {
			return j.eachBlock(ctx, runs, func(ref blockRef) error {
				if bytes.Compare(ref.last, after) < 0 {
					return nil
				}
				return start(func(ctx context.Context) (block, error) { return j.readBlock(ctx, ref) })
			})
		}
		if err := inOrder(ctx, j.Limits.Blocks, fetch, m.push); err != nil {
			return err
		}
		return m.finish(ctx)
	}
}

func (j *Job) readBlock(ctx context.Context, ref blockRef) (block, error) {
	data, err := j.db.ReadBlob(ctx, ref.blob)
	if err != nil {
		return nil, err
	}
	j.processors.use(func() { data, err = codec.Decompress(data, maxBlockBytes) })
	return data, err
}

// reduceRuns merges the oldest runs into new ones, until all can be merged at once.
func (j *Job) reduceRuns(ctx context.Context) error {
	count := func() int { return int(j.state.NextRun - j.state.FirstRun) }
	fanIn := j.Limits.FanIn
	j.beginPhase("merging runs", 0, int64(count()-fanIn))
	for count() > fanIn {
		if err := j.takeTurns(ctx); err != nil {
			return err
		}
		// Only the first merge may be narrow, since the oldest runs are the shortest.
		runs := 2 + (count()-2)%(fanIn-1)
		if err := j.writeRun(ctx, j.mergeRuns(runs, nil)); err != nil {
			return err
		}
		next := j.state
		next.FirstRun, next.NextRun = next.FirstRun+uint32(runs), next.NextRun+1
		merged := kv.Span{Start: j.runPrefix(j.state.FirstRun), End: j.runPrefix(next.FirstRun)}
		if err := j.commitState(ctx, next, kv.Batch{Clears: []kv.Span{merged}}); err != nil {
			return err
		}
		j.advance(runs - 1)
	}
	return nil
}
