package server

import (
	"context"

	"github.com/varvedb/varve/internal/base/clock"
)

// seatLogStores lets the log stores vouch for this node's clock while it has no peer.
// Each statement would otherwise wait for the main store, and a quick log would gain little.
func (p *Process) seatLogStores(ctx context.Context) {
	for ctx.Err() == nil {
		wanted, changed := p.logStores.Wanted()
		var witnesses []*clock.Witness
		for _, ref := range wanted {
			client := p.logStores.Client(ref.URL)
			client.SetLastingName(ref.Marker)
			witnesses = append(witnesses, client.Witness())
		}
		clock.PanelOf(p.store.Clock()).SetLogStores(witnesses)
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}
