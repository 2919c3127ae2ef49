package job

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/txn"
)

// The keys under a job's scratch prefix:
//
//	"p"                        its state, as JSON
//	"q"                        how far the scan has got: | rows uvarint | next key |, or a Feed: its Tally, as uvarints
//	"r" run u32 block u32      a block of a sorted run: see runs.go
//	"s" row key                the keys that the targets have for a row, if not those of the baseline: see catchup.go
const (
	stateTag    = 'p'
	positionTag = 'q'
	runTag      = 'r'
	shadowTag   = 's'
)

func (j *Job) key(tag byte, rest ...byte) []byte { return slices.Concat(j.Scratch, []byte{tag}, rest) }

func (j *Job) runPrefix(run uint32) []byte {
	return slices.Clip(binary.BigEndian.AppendUint32(j.key(runTag), run))
}

// stage is what a sorted job is doing.
type stage int

const (
	gathering stage = iota // entries into runs
	merging                // runs into fewer runs, and then into pages
	loaded
)

// state is a job's durable progress.
type state struct {
	Stage stage `json:"stage"`
	// The complete runs are those from FirstRun up to but not including NextRun.
	FirstRun uint32 `json:"firstRun"`
	NextRun  uint32 `json:"nextRun"`
	Entries  int64  `json:"entries"` // in them

	// The targets hold the entries of the rows as of commit Through, except that rows
	// which changed after that and up to commit Until may be partly caught up with.
	Through base.Seq `json:"through"`
	Until   base.Seq `json:"until"`
}

// readState reports whether an earlier attempt has recorded any progress.
func (j *Job) readState(ctx context.Context) (found bool, _ error) {
	stored, err := j.get(ctx, j.key(stateTag))
	if err != nil || !stored.Exists() {
		return false, err
	}
	if err := json.Unmarshal(stored.Data(), &j.state); err != nil {
		return false, fmt.Errorf("the state of job %d: %w", j.ID, err)
	}
	return true, nil
}

// commitState moves to the next state, in one commit with some other changes.
func (j *Job) commitState(ctx context.Context, next state, with kv.Batch) error {
	data, err := json.Marshal(next)
	if err != nil {
		panic(err)
	}
	with.Writes = append(slices.Clip(with.Writes), kv.Write{Key: j.key(stateTag), Value: kv.NewValue(data)})
	if err := j.commit(ctx, with); err != nil {
		return err
	}
	j.state = next
	return nil
}

// commit submits clears and then writes, which may be in any order.
func (j *Job) commit(ctx context.Context, b kv.Batch) error {
	return j.submit(ctx, func(tx *txn.Txn) error {
		for _, span := range b.Clears {
			if err := tx.Clear(ctx, span); err != nil {
				return err
			}
		}
		for _, w := range b.Writes {
			if err := tx.Put(ctx, w.Key, w.Value); err != nil {
				return err
			}
		}
		return nil
	})
}

// onLatest reads outside any transaction, which will do for the job's own keys and its targets,
// since nothing else writes them. It calls read again if the snapshot expires.
func (j *Job) onLatest(read func(*db.Snapshot) error) error {
	for {
		latest, err := j.db.Latest()
		if err != nil {
			return err
		}
		err = read(latest)
		latest.Close()
		if !errors.Is(err, base.ErrSnapshotExpired) {
			return err
		}
	}
}

func (j *Job) get(ctx context.Context, key []byte) (value kv.Value, err error) {
	err = j.onLatest(func(latest *db.Snapshot) (err error) {
		value, err = latest.Get(ctx, key)
		return err
	})
	return value, err
}

// list returns the first few keys of a span, with their values.
func (j *Job) list(ctx context.Context, span kv.Span, dir kv.Direction, limit int) (found []kv.Write, err error) {
	err = j.onLatest(func(latest *db.Snapshot) error {
		it := latest.Scan(ctx, span, dir)
		defer it.Close()
		for found = nil; len(found) < limit && it.Next(); {
			found = append(found, kv.Write{Key: slices.Clone(it.Key()), Value: slices.Clone(it.Value())})
		}
		return it.Err()
	})
	return found, err
}
