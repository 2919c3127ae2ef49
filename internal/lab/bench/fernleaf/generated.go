package fernleaf

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/codec"
	"github.com/varvedb/varve/internal/engine/btree"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/lab/bench/generated"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/sortkey"
)

// GeneratedPhotoBytes is the size of every generated photo, key and row together. Its caption is cut to fit.
const GeneratedPhotoBytes = 512

// recipe is all that the simulated store needs to compute the generated tables.
type recipe struct {
	Seed                       uint64
	Accounts, Photos, Vouchers int64
	PhotoTable, VoucherTable   *catalog.Table
}

// DatabaseName returns the name of one of a run's databases.
func (c Config) DatabaseName(i int) string { return fmt.Sprintf("fernleaf_%d_%d", c.Seed, i) }

// Generate fills the generated tables of a database that Load has made, and that no node has open.
func Generate(ctx context.Context, env *db.Env, id base.DatabaseID, cfg Config) (btree.Root, error) {
	m, err := manifest.Newest(ctx, env.Store, id)
	if err != nil {
		return btree.Root{}, err
	}
	state, _, err := db.Peek(ctx, env, m)
	if err != nil {
		return btree.Root{}, err
	}
	defer state.Close()
	r := recipe{Seed: cfg.Seed, Accounts: cfg.Accounts, Photos: cfg.GeneratedPhotos, Vouchers: cfg.GeneratedVouchers}
	if r.PhotoTable, err = describeTable(ctx, state, "photos"); err != nil {
		return btree.Root{}, err
	}
	if r.VoucherTable, err = describeTable(ctx, state, "vouchers"); err != nil {
		return btree.Root{}, err
	}
	encoded, err := json.Marshal(r)
	if err != nil {
		return btree.Root{}, err
	}
	return generated.Graft(ctx, env, m, Generator, encoded)
}

func describeTable(ctx context.Context, state *db.Snapshot, name string) (*catalog.Table, error) {
	stored, err := state.Get(ctx, catalog.EntryKey(name))
	if err != nil {
		return nil, err
	}
	var entry catalog.Entry
	if err := catalog.Decode(stored, &entry); err != nil || entry.Table != nil {
		return entry.Table, err
	}
	return nil, fmt.Errorf("there is no table %s: run the workload %q first", name, Load)
}

// Generator is the generated.Generator of the tables.
func Generator(encoded json.RawMessage) ([]generated.Index, error) {
	var r recipe
	if err := json.Unmarshal(encoded, &r); err != nil {
		return nil, err
	}
	w := newWorld(Config{Seed: r.Seed, Databases: 1, Photos: 1, Accounts: r.Accounts, GeneratedPhotos: r.Photos, GeneratedVouchers: r.Vouchers})
	photos, err := newTableEncoder(r.PhotoTable)
	if err != nil {
		return nil, err
	}
	vouchers, err := newTableEncoder(r.VoucherTable)
	if err != nil {
		return nil, err
	}
	indexes := []generated.Index{{
		Entries: r.Photos,
		Key:     func(i int64) []byte { return photos.key(0, i+1) },
		Value:   func(i int64) kv.Value { return w.photoRow(photos, i+1) },
	}, {
		Entries: r.Vouchers,
		Key:     func(i int64) []byte { return vouchers.key(0, firstVoucher+i) },
		Value:   func(i int64) kv.Value { return vouchers.row(firstVoucher+i, w.voucherCode(i)) },
	}, {
		Entries: r.Vouchers,
		Key:     func(i int64) []byte { return vouchers.key(1, w.codeAt(i)) },
		Value:   func(i int64) kv.Value { return uniqueEntryFor(firstVoucher + w.voucherAt(i)) },
	}}
	indexes = slices.DeleteFunc(indexes, func(index generated.Index) bool { return index.Entries == 0 })
	slices.SortFunc(indexes, func(a, b generated.Index) int { return bytes.Compare(a.Key(0), b.Key(0)) })
	return indexes, nil
}

func (w *world) photoRow(table tableEncoder, id int64) kv.Value {
	p, caption := w.photoWithID(id), w.captionWithID(id)
	whole := table.row(id, p.owner, int32(p.price), int64(0), p.title, caption)
	excess := len(table.key(0, id)) + len(whole) - GeneratedPhotoBytes
	return table.row(id, p.owner, int32(p.price), int64(0), p.title, caption[:len(caption)-excess])
}

// tableEncoder makes what package storage would, for a table whose keys are positive integers.
// "varve check" finds any difference.
type tableEncoder struct {
	*catalog.Table
	format row.Format
}

func newTableEncoder(table *catalog.Table) (tableEncoder, error) {
	format, err := table.Format()
	return tableEncoder{table, format}, err
}

func (e tableEncoder) key(index int, part int64) []byte {
	return sortkey.AppendUint(e.Indexes[index].ID.DataPrefix(), uint64(part))
}

func (e tableEncoder) row(values ...any) kv.Value {
	value, err := e.format.Encode(context.Background(), row.UnboxAll(values), nil, nil)
	if err != nil {
		panic(fmt.Sprintf("fernleaf: generated a bad row of %s: %v", e.Name, err))
	}
	return value
}

// uniqueEntryFor returns what a unique index holds for the row with an id.
func uniqueEntryFor(id int64) kv.Value {
	return kv.NewValue(codec.AppendBytes(nil, sortkey.AppendUint(nil, uint64(id))))
}
