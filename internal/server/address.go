package server

import (
	"cmp"
	"context"

	"github.com/varvedb/varve/internal/cluster/address"
	"github.com/varvedb/varve/internal/cluster/takeover"
	"github.com/varvedb/varve/internal/objstore"
)

// checkAddress returns when the store records the address by which this node reaches it. It comes before any database is opened.
func (p *Process) checkAddress(ctx context.Context, kinHasServed bool, vouched func(context.Context, []string) bool) error {
	applicant := address.Applicant{
		Bucket: p.cfg.Bucket, Store: p.store, Vouched: vouched, Patience: cmp.Or(p.cfg.StartPatience, objstore.StaleFor), Logger: p.cfg.Logger,
	}
	if !kinHasServed {
		applicant.Compare = p.comparer().Compare
	}
	return p.persist(ctx, applicant.Admit)
}

func (p *Process) comparer() takeover.Comparer {
	return takeover.Comparer{Store: p.store, StoreID: p.storeID}
}
