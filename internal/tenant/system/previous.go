package system

import (
	"context"
	"encoding/binary"
	"maps"
	"slices"
	"sync"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/txn"
)

// Release 0.2.0 stores all accounts as one value, and sends the whole state at each change.
// This file translates both at the edge, so that the rest knows only rows and deltas.

// pieceBytes is the size of the rows that Accounts.Data is cut into.
const pieceBytes = 4 << 10

type splitAccounts struct {
	once sync.Once
	rows Accounts
}

// Split returns the accounts as rows. If they are stored as one value, split makes the rows of that, once
// for each version. A change must then replace Data, on the condition of its version, so no Scan is noted.
func (a Accounts) Split(split func(data []byte, received base.Timestamp) []Row) Accounts {
	if len(a.Data) == 0 {
		return a
	} else if a.split == nil {
		a.split = new(splitAccounts)
	}
	a.split.once.Do(func() { a.split.rows = NewAccounts(a.Version, split(a.Data, a.Received)) })
	return a.split.rows
}

// writeWhole is not logged, so every node then reads every row.
func (a *Accounts) writeWhole(ctx context.Context, t *txn.Txn) error {
	if err := t.Clear(ctx, kv.Prefix([]byte{wholeAccountsTag})); err != nil {
		return err
	}
	var number uint32
	for piece := range slices.Chunk(a.Data, pieceBytes) {
		if err := t.Put(ctx, binary.BigEndian.AppendUint32([]byte{wholeAccountsTag}, number), kv.NewValue(piece)); err != nil {
			return err
		}
		number++
	}
	return nil
}

// Whole is a State as release 0.2.0 sends it.
type Whole struct {
	Version    Version                      `json:"version"`
	Databases  map[string]Database          `json:"databases"` // by Fold(name)
	Tombstones []Tombstone                  `json:"tombstones"`
	Formers    []Former                     `json:"formers"`
	Settings   map[base.DatabaseID]Settings `json:"settings"`
	Cluster    ClusterSettings              `json:"cluster,omitzero"`
	Accounts   Accounts                     `json:"accounts"`
	Finalised  version.Cluster              `json:"finalised,omitempty"`
	Forgotten  base.Timestamp               `json:"forgotten,omitempty"`
}

// ReadWhole is Read for a reader of that release. It returns nil if the version is still since.
func (v *Invalidator) ReadWhole(ctx context.Context, reader Reader, since Version) (*Whole, error) {
	read := func(ctx context.Context, at Position) (*Delta, error) { return v.Read(ctx, reader, at) }
	if delta, err := read(ctx, Position{Version: since}); delta == nil {
		return nil, err
	}
	s, err := new(Follower).Advance(ctx, read)
	if err == nil {
		err = reader.Versions().CheckServes(s.ClusterVersion())
	}
	if err != nil {
		return nil, err
	}
	return &Whole{s.Version, maps.Collect(s.names.rows.Scan), s.Tombstones(), s.Formers(), s.AllSettings(), s.Cluster, s.Accounts, s.Finalised, s.Forgotten}, nil
}

// Complete returns the version to ask an owner of that release for changes since. It is zero if some rows are missing.
func (p Position) Complete() Version {
	if p.From != nil {
		return 0
	}
	return p.Version
}

// Delta returns the rows that w was made from, or nil if w is.
func (w *Whole) Delta() *Delta {
	if w == nil {
		return nil
	}
	delta := &Delta{Reset: true, Rows: []Row{{Key: []byte{wholeAccountsTag}, Value: w.Accounts.Data}}}
	add := func(key []byte, v any) { delta.Rows = append(delta.Rows, Row{Key: key, Value: encode(v).Data()}) }
	add([]byte{headerTag}, header{Format: w.Finalised, Version: w.Version, Accounts: w.Accounts.Version, Forgotten: w.Forgotten})
	add([]byte{clusterTag}, w.Cluster)
	for _, d := range w.Databases {
		add(nameKey(d.Name), d)
	}
	for _, t := range w.Tombstones {
		add(idKey(tombstoneTag, t.ID), t)
	}
	for _, f := range w.Formers {
		add(formerKey(f), f)
	}
	for id, settings := range w.Settings {
		add(idKey(settingsTag, id), settings)
	}
	return delta
}
