package backups

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"sort"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/codec"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/kv"
)

// rows has a digest of each key's value, blob included.
type rows map[string]uint64

// state is the source after a commit.
type state struct {
	base.Commit
	rows  rows
	acked time.Time
	// switches says that the commit has put ingested keys to use.
	switches bool
}

type model struct {
	states   []state // by Seq
	ingested int
	// reader, unless it is nil, is a snapshot from which a value with a blob will be copied, perhaps long after it has been deleted.
	reader *db.Snapshot
}

// switches are the keys that put ingested ones to use. "Switch1" stands for all that start with "Index1-".
var switches = kv.Prefix([]byte("Switch"))

func (m *model) now() state { return m.states[len(m.states)-1] }

func (m *model) at(t base.Timestamp) state {
	return m.states[sort.Search(len(m.states), func(i int) bool { return m.states[i].Time > t })-1]
}

func digest(ctx context.Context, d *db.DB, v kv.Value) (uint64, error) {
	sum := codec.Sum(v.Data())
	for ref := range (kv.Batch{Writes: []kv.Write{{Value: v}}}).Blobs {
		data, err := d.ReadBlob(ctx, ref)
		if err != nil {
			return 0, err
		}
		sum += codec.Sum(data)
	}
	return sum, nil
}

// read leaves out the ingested keys that are not in use.
func read(ctx context.Context, d *db.DB) (rows, error) {
	s, err := d.Snapshot()
	if err != nil {
		return nil, err
	}
	defer s.Close()
	found, it := rows{}, s.Scan(ctx, kv.Span{}, kv.Descending)
	defer it.Close()
	for it.Next() {
		var n int
		if _, err := fmt.Sscanf(string(it.Key()), "Index%d-", &n); err == nil && found[fmt.Sprint("Switch", n)] == 0 {
			continue
		}
		if found[string(it.Key())], err = digest(ctx, d, it.Value()); err != nil {
			return nil, err
		}
	}
	return found, it.Err()
}

// commit makes one write. Others that it puts to use enter the model too.
func (w *world) commit(write kv.Write, ingested ...kv.Write) {
	ctx, d := w.owner.ctx, w.owner.db
	c, err := d.Commit(ctx, kv.Batch{Writes: []kv.Write{write}})
	next := state{c, maps.Clone(w.now().rows), time.Now(), len(ingested) > 0}
	for _, write := range append(ingested, write) {
		delete(next.rows, string(write.Key))
		if err == nil && write.Value != nil {
			next.rows[string(write.Key)], err = digest(ctx, d, write.Value)
		}
	}
	if w.judge("committing", err) {
		w.states = append(w.states, next)
	}
}

func (w *world) noise(n int) []byte {
	data := make([]byte, n)
	for i := range data {
		data[i] = byte(w.Uint32())
	}
	return data
}

func (w *world) upload(data []byte) *db.Upload {
	u, err := w.owner.db.Upload(w.owner.ctx, data)
	if err != nil {
		panic(err)
	}
	return u
}

// write changes the source in one of the ways that make objects.
func (w *world) write() {
	write := kv.Write{Key: fmt.Append(nil, "row", w.IntN(oneOf(w, 3, 40))), Value: kv.NewValue(w.noise(40))}
	switch dice := w.IntN(100); {
	case dice < 35:
		u := w.upload(w.noise(100))
		defer u.Release()
		w.judge("uploading", u.Wait(w.owner.ctx))
		write.Value = kv.NewValue(nil, u.Ref)
	case dice < 42:
		w.upload(w.noise(100)).Release() // which the ledger enters, though it may never be stored
	case dice < 44:
		write.Value = kv.NewValue(w.noise(300 << 10)) // which the log spills
		defer w.commit(kv.Write{Key: write.Key})
	case dice < 48:
		w.ingest()
		return
	case dice < 52:
		w.revive()
	case dice < 60:
		write.Value = nil
	}
	w.commit(write)
}

func (w *world) ingest() {
	w.ingested++
	entry := kv.Write{Key: fmt.Appendf(nil, "Index%d-entry", w.ingested), Value: kv.NewValue(w.noise(20))}
	in, err := w.owner.db.Ingest(w.owner.ctx)
	if !w.judge("ingesting", err) {
		return
	}
	defer in.Close()
	if w.judge("ingesting", in.Write([]kv.Write{entry})) && w.judge("ingesting", in.Finish(w.owner.ctx)) {
		w.commit(kv.Write{Key: fmt.Append(nil, "Switch", w.ingested), Value: kv.NewValue([]byte("on"))}, entry)
	}
}

// revive deletes a blob under a snapshot, or else brings back the one that it has deleted.
func (w *world) revive() {
	key := []byte("revived")
	if w.reader == nil {
		u := w.upload(w.noise(100))
		defer u.Release()
		w.judge("uploading", u.Wait(w.owner.ctx))
		w.commit(kv.Write{Key: key, Value: kv.NewValue(nil, u.Ref)})
		w.reader, _ = w.owner.db.Snapshot()
		w.commit(kv.Write{Key: key})
		return
	}
	value, err := w.reader.Get(w.owner.ctx, key)
	if w.judge("reading an old snapshot", err) {
		w.commit(kv.Write{Key: key, Value: bytes.Clone(value)})
	}
	w.reader.Close()
	w.reader = nil
}
