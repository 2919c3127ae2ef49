package storage

import (
	"context"
	"errors"

	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/txn"
)

// ExplainRefusal returns err, unless that says that a hot row has turned a transaction away. It then returns
// an error that names the row's table and the cures. The row itself is left out, since the client may not be allowed to read it.
func (d *Database) ExplainRefusal(ctx context.Context, err error) error {
	refusal, ok := errors.AsType[*txn.Refusal](sqlerr.Cause(err))
	if !ok {
		return err
	}
	table := refusal.Table(func(key []byte) string {
		snap, err := d.Manager().DB().Snapshot()
		if err != nil {
			return ""
		}
		defer snap.Close()
		table, _ := NameRow(ctx, snap, key)
		return table
	})
	cures := "Hold the row for fewer round trips, send the transaction as one CALL, or see varve hot-rows DB pipelined"
	if refusal.StoreBound {
		cures = "Each that reads the row must wait until the last is in the store. " +
			"Send the transaction as one CALL, do not read the column that it changes, or see varve hot-rows DB locked"
	}
	return sqlerr.Conflict.New("Too many transactions want the same row of `%s`, so this one was rolled back; try restarting transaction after a pause. %s", table, cures)
}
