package server

import (
	"context"

	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/session"
	"github.com/varvedb/varve/internal/txn"
)

var CommandPrivileges = commandPrivileges

func (p *Process) Commands() map[string]session.Command { return p.commands() }

// StoreAsEarlier writes descriptions, by key, behind the back of DDL, as an earlier build would have stored them.
func (p *Process) StoreAsEarlier(ctx context.Context, database string, descriptions map[string]any) error {
	state, err := p.system.Refresh(ctx)
	if err != nil {
		return err
	}
	entry, _ := state.Lookup(database)
	manager, err := p.host.Open(ctx, entry.ID)
	if err != nil {
		return err
	}
	_, err = manager.Run(ctx, txn.Options{}, func(tx *txn.Txn) error {
		for key, description := range descriptions {
			if err := tx.Put(ctx, []byte(key), catalog.Encode(description)); err != nil {
				return err
			}
		}
		return nil
	})
	return err
}
