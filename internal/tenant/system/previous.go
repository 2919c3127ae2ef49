package system

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/txn"
)

// Release 0.2.0 stored all accounts as one value, which they stay until the upgrade is finalised.
// This file translates that at the edge, so that the rest knows only rows.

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
