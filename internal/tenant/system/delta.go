package system

import (
	"bytes"
	"context"
	"encoding/binary"

	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/txn"
)

// A change lists the keys that it writes in a change log, in its own transaction, so the log survives a failover.
// A node is sent the present rows of the keys that are listed after its version. If one of those versions is
// not in the log, it is sent every row. Either may take several pages, each from a later snapshot. The last page is
// always read with the log, which names whatever the earlier pages have missed.

const (
	// loggedVersions is how far behind a node may be and still get a delta. The log is trimmed every trimEvery versions.
	loggedVersions = 1 << 16
	trimEvery      = 1 << 10
	// pageBytes bounds what the owner holds in memory for each reader.
	pageBytes = 2 << 20
)

// Row is a key of the system database, and what it holds now.
type Row struct {
	Key     []byte `json:"k"`
	Value   []byte `json:"v,omitempty"`
	Deleted bool   `json:"deleted,omitempty"`
}

// Position says how far a node has read.
type Position struct {
	Version Version `json:"version"`        // each row that it has is of this version or a later one
	From    []byte  `json:"from,omitempty"` // unless this is nil, it has only the rows before this key
}

// Delta takes a node on from a Position.
type Delta struct {
	Reset bool      `json:"reset,omitempty"` // the node must first forget every row
	Rows  []Row     `json:"rows"`
	Next  *Position `json:"next,omitempty"` // unless this is nil, the node's rows are not yet those of one version
}

// Follower makes each State from the last.
type Follower struct {
	state   *State
	partial *State // kept after a failure, so that a long copy goes on where it stopped
	at      Position
}

// Advance reads until it has a state that was current at some moment during the call.
func (f *Follower) Advance(ctx context.Context, read func(context.Context, Position) (*Delta, error)) (*State, error) {
	if f.state == nil {
		f.state = newState()
	}
	for {
		delta, err := read(ctx, f.at)
		switch {
		case err != nil:
			return nil, err
		case delta == nil && f.partial == nil:
			return f.state, nil
		case delta == nil:
			delta = &Delta{}
		case delta.Reset:
			f.partial = newState()
		case f.partial == nil:
			f.partial = f.state.clone()
		}
		if err := f.partial.apply(delta.Rows...); err != nil {
			f.partial, f.at = nil, Position{Version: f.state.Version}
			return nil, err
		}
		if delta.Next == nil {
			f.state, f.partial, f.at = f.partial, nil, Position{Version: f.partial.Version}
			return f.state, nil
		}
		f.at = *delta.Next
	}
}

// readDelta returns nil if a node at this position has the current version.
func readDelta(ctx context.Context, t *txn.Txn, at Position, current Version) (*Delta, error) {
	if at.From != nil {
		return readPage(ctx, t, at)
	} else if at.Version == current {
		return nil, nil
	} else if at.Version > 0 {
		if delta, err := readLogged(ctx, t, at.Version, current); delta != nil || err != nil {
			return delta, err
		}
	}
	return readPage(ctx, t, Position{Version: current})
}

// stateSpans leave out the log.
var stateSpans = []kv.Span{{End: []byte{logTag}}, {Start: []byte{logTag + 1}}}

func readPage(ctx context.Context, t *txn.Txn, at Position) (*Delta, error) {
	delta, size := &Delta{Reset: at.From == nil}, 0
	for _, span := range stateSpans {
		if span = span.Intersect(kv.Span{Start: at.From}); span.Empty() {
			continue
		}
		it := t.Scan(ctx, span, kv.Ascending, txn.Access{})
		defer it.Close()
		for it.Next() {
			if size >= pageBytes {
				delta.Next = &Position{at.Version, bytes.Clone(it.Key())}
				return delta, nil
			}
			delta.Rows = append(delta.Rows, Row{Key: bytes.Clone(it.Key()), Value: bytes.Clone(it.Value().Data())})
			size += len(it.Key()) + len(it.Value())
		}
		if it.Err() != nil {
			return nil, it.Err()
		}
	}
	if !delta.Reset {
		delta.Next = &Position{Version: at.Version}
	}
	return delta, nil
}

// readLogged returns nil if the log lacks a version.
func readLogged(ctx context.Context, t *txn.Txn, reached, current Version) (*Delta, error) {
	it := t.Scan(ctx, kv.Span{Start: logKey(reached+1, nil), End: []byte{logTag + 1}}, kv.Ascending, txn.Access{})
	defer it.Close()
	delta, size, sent := &Delta{}, 0, map[string]bool{}
	for it.Next() {
		version, key := Version(binary.BigEndian.Uint64(it.Key()[1:])), bytes.Clone(it.Key()[9:])
		if version > reached+1 {
			return nil, nil
		} else if version > reached && size >= pageBytes {
			delta.Next = &Position{Version: reached}
			return delta, nil
		}
		reached = version
		if sent[string(key)] {
			continue
		}
		value, err := t.Get(ctx, key, txn.Access{})
		if err != nil {
			return nil, err
		}
		row := Row{Key: key, Deleted: !value.Exists()}
		if value.Exists() {
			row.Value = bytes.Clone(value.Data())
		}
		delta.Rows, sent[string(key)] = append(delta.Rows, row), true
		size += len(key) + len(value)
	}
	if it.Err() != nil || reached != current {
		return nil, it.Err()
	}
	return delta, nil
}

func logKey(version Version, key []byte) []byte {
	return append(binary.BigEndian.AppendUint64([]byte{logTag}, uint64(version)), key...)
}

// writer is the transaction of a change. It remembers what to log.
type writer struct {
	txn     *txn.Txn
	keys    [][]byte
	version Version // that the change makes
}

// set deletes the row if the value is nil.
func (w *writer) set(ctx context.Context, key []byte, value kv.Value) error {
	w.keys = append(w.keys, key)
	if value == nil {
		return w.txn.Delete(ctx, key)
	}
	return w.txn.Put(ctx, key, value)
}

// swap replaces a row if it is old. Nil stands for no row.
func (w *writer) swap(ctx context.Context, key []byte, old, new kv.Value) error {
	access := txn.Access{Mode: txn.Update}
	if bytes.Equal(old, new) { // a mere condition, which many changes may share
		access.Mode = txn.Plain
	}
	switch value, err := w.txn.Get(ctx, key, access); {
	case err != nil:
		return err
	case !bytes.Equal(value, old):
		return ErrStale
	case access.Mode == txn.Plain:
		return nil
	}
	return w.set(ctx, key, new)
}

func (w *writer) log(ctx context.Context) error {
	for _, key := range w.keys {
		if err := w.txn.Put(ctx, logKey(w.version, key), kv.NewValue(nil)); err != nil {
			return err
		}
	}
	if w.version <= loggedVersions || w.version%trimEvery != 0 {
		return nil
	}
	return w.txn.Clear(ctx, kv.Span{Start: []byte{logTag}, End: logKey(w.version-loggedVersions, nil)})
}
