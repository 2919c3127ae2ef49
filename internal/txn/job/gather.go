package job

import (
	"context"
	"encoding/binary"
	"errors"
	"time"

	"github.com/varvedb/varve/internal/base/codec"
	"github.com/varvedb/varve/internal/base/contain"
	"github.com/varvedb/varve/internal/engine/kv"
)

// piece is the sorted entries of one batch of input.
type piece struct {
	entries block
	count   int
	uploads *Uploads // that have succeeded
	// receipt is committed with the run that has the entries, so that the input is not taken again.
	receipt kv.Write
}

// gather makes runs of the pieces that produce sends. One is filled while the last is being written.
func (j *Job) gather(ctx context.Context, produce func(ctx context.Context, add func(piece) error) error) error {
	full := make(chan []piece)
	group, ctx := contain.WithContext(ctx)
	group.Go(func() error {
		defer close(full)
		var pieces []piece
		size, began := int64(0), time.Now()
		err := produce(ctx, func(p piece) error {
			pieces, size = append(pieces, p), size+int64(len(p.entries))
			if size < j.Limits.RunBytes && time.Since(began) < runInterval {
				return nil
			}
			run := pieces
			pieces, size, began = nil, 0, time.Now()
			return send(ctx, full, run)
		})
		if err != nil {
			return err
		}
		return send(ctx, full, pieces)
	})
	group.Go(func() error {
		for pieces := range full {
			if err := j.commitRun(ctx, pieces); err != nil {
				return err
			}
		}
		return nil
	})
	return group.Wait()
}

// endGathering records that every entry is in a run.
func (j *Job) endGathering(ctx context.Context) error {
	next := j.state
	next.Stage = max(next.Stage, merging)
	return j.commitState(ctx, next, kv.Batch{})
}

func (j *Job) commitRun(ctx context.Context, pieces []piece) error {
	next := j.state
	var blocks []block
	var receipts kv.Batch
	for _, p := range pieces {
		defer p.uploads.release()
		blocks, receipts.Writes = append(blocks, p.entries), append(receipts.Writes, p.receipt)
		next.Entries += int64(p.count)
	}
	if next.Entries > j.state.Entries {
		next.NextRun++
		err := j.writeRun(ctx, func(ctx context.Context, visit func(Entry) error) error { return mergeInMemory(ctx, blocks, visit) })
		if err != nil {
			return err
		}
	}
	return j.commitState(ctx, next, receipts)
}

// scanIntoRuns maps the baseline's rows, from where the last run ends.
func (j *Job) scanIntoRuns(ctx context.Context) error {
	scanned, rest, err := j.readPosition(ctx)
	if err != nil {
		return err
	}
	if err := j.beginScan(ctx, int64(scanned)); err != nil {
		return err
	}
	for done := false; !done; {
		if err := j.takeTurns(ctx); err != nil {
			return err
		}
		scan := func(ctx context.Context, start func(task[mappedBatch]) error) error {
			err := j.eachBatch(ctx, rest, func(rows []kv.Write) error {
				if j.turnIsOver() {
					return errTurnOver
				}
				batch := Batch{Rows: rows, Before: int64(scanned), Uploads: &Uploads{job: j}}
				scanned, rest.Start = scanned+uint64(len(rows)), kv.Successor(rows[len(rows)-1].Key)
				return start(func(ctx context.Context) (mappedBatch, error) {
					if j.Serial { // the rest of the batch before may not have been mapped yet
						return mappedBatch{rest: batch}, nil
					}
					return j.mapToPiece(ctx, batch)
				})
			})
			done = err == nil
			if errors.Is(err, errTurnOver) {
				return nil
			}
			return err
		}
		err := j.gather(ctx, func(ctx context.Context, add func(piece) error) error {
			return inOrder(ctx, j.mappers(j.Limits.Workers), scan, func(ctx context.Context, m mappedBatch) error { return j.addAll(ctx, m, add) })
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// readPosition returns how many of the baseline's rows are in runs, and where the others are.
func (j *Job) readPosition(ctx context.Context) (scanned uint64, rest kv.Span, _ error) {
	position, err := j.get(ctx, j.key(positionTag))
	rest = kv.Prefix(j.Source)
	if err == nil && position.Exists() {
		r := codec.NewReader(position.Data())
		scanned = r.Uvarint()
		rest.Start = r.Take(r.Len())
	}
	return scanned, rest, err
}

func (j *Job) beginScan(ctx context.Context, done int64) error {
	rows, _, err := j.baseline.Estimate(ctx, kv.Prefix(j.Source))
	j.beginPhase("reading rows", done, rows)
	return err
}

// mappedBatch is the entries of the first rows of a batch, if any, and the rows that are still to be mapped.
type mappedBatch struct {
	first *piece
	rest  Batch
}

func (j *Job) mapToPiece(ctx context.Context, batch Batch) (mappedBatch, error) {
	b := blockBuilder{places: make([]place, 0, len(batch.Rows)*len(j.Targets))}
	var sorted block
	var mapped int
	var err error
	j.processors.use(func() {
		mapped, err = j.mapSome(ctx, batch, func(_ int, e Entry) {
			yield(len(b.places))
			b.add(e)
		})
		sorted = b.sorted()
	})
	if err != nil {
		return mappedBatch{}, err
	}
	j.advance(mapped)
	rest := batch.after(mapped)
	reached := append(binary.AppendUvarint(nil, uint64(rest.Before)), kv.Successor(batch.Rows[mapped-1].Key)...)
	receipt := kv.Write{Key: j.key(positionTag), Value: kv.NewValue(reached)}
	return mappedBatch{&piece{sorted, len(b.places), batch.Uploads, receipt}, rest}, batch.Uploads.wait(ctx)
}

// addAll maps the rest of a batch a piece at a time, as fast as add takes them.
func (j *Job) addAll(ctx context.Context, m mappedBatch, add func(piece) error) (err error) {
	for {
		if m.first != nil {
			err = add(*m.first)
		}
		if err != nil || len(m.rest.Rows) == 0 {
			return err
		}
		if m, err = j.mapToPiece(ctx, m.rest); err != nil {
			return err
		}
	}
}

// eachBatch visits the baseline's rows in a span.
func (j *Job) eachBatch(ctx context.Context, span kv.Span, visit func([]kv.Write) error) error {
	it := j.baseline.Scan(ctx, span, kv.Ascending)
	defer it.Close()
	var rows []kv.Write
	for size := 0; it.Next(); {
		rows, size = append(rows, kv.Write{Key: it.Key(), Value: it.Value()}), size+len(it.Value())
		if len(rows) < j.Limits.BatchRows && size < batchBytes {
			continue
		}
		if err := visit(rows); err != nil {
			return err
		}
		rows, size = make([]kv.Write, 0, len(rows)), 0
	}
	if it.Err() != nil || len(rows) == 0 {
		return it.Err()
	}
	return visit(rows)
}
