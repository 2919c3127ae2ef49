package server

import (
	"context"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/objstore"
)

const silenceToProbe = time.Second

// probeInSilence asks the store for something small whenever it has fallen silent. The answer tells the
// client that the link is narrow, not dead, so that it gives large requests longer.
func (p *Process) probeInSilence(ctx context.Context) {
	ctx = objstore.WithPriority(ctx, objstore.PriorityLog)
	for clock.Sleep(ctx, silenceToProbe/2) == nil {
		if p.store.Silence() > silenceToProbe {
			_, _ = p.store.List(ctx, layout.ManifestPrefix(base.SystemDatabase), "", 1) // it is the answer that counts
		}
	}
}
