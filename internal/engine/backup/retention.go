package backup

import (
	"cmp"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/version"
)

// ShorteningDelay is how long a backup keeps its retention after it has been asked for a shorter one.
// History that is deleted cannot be brought back, so a mistake or an intruder must leave time for somebody to notice.
const ShorteningDelay = 72 * time.Hour

// Shortening is a retention that has yet to take effect. It needs version.Release050.
type Shortening struct {
	To   time.Duration  `json:"to"`
	From base.Timestamp `json:"from"`
}

// retentionAfter returns the retention of the manifest that follows last, and what it is yet to become.
func (r Request) retentionAfter(last *Manifest, now base.Timestamp) (time.Duration, Shortening) {
	kept, pending := last.Retention, last.Shortening
	switch {
	case r.Retention == 0:
	case r.Retention >= kept || r.Format < version.Release050:
		return r.Retention, Shortening{}
	case pending.To == 0 || r.Retention < pending.To:
		pending = Shortening{r.Retention, base.TimestampOf(now.Time().Add(ShorteningDelay))}
	default: // it is no shorter than what notice has been given of
		pending.To = r.Retention
	}
	if pending.To != 0 && now >= pending.From {
		kept, pending = pending.To, Shortening{}
	}
	if r.Retention == 0 {
		kept = max(cmp.Or(kept, r.AtFirst), r.AtLeast)
	}
	return kept, pending
}
