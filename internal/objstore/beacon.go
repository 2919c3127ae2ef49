package objstore

import (
	"context"
	"fmt"
	"time"
)

// BeaconName names a probe that shows that some node was at work at a time. Others can so find it without a listing.
func BeaconName(at time.Time) string { return fmt.Sprintf("%s%d-beacon", probePrefix, at.Unix()) }

// LightBeacon creates a beacon, and reports whether it was the first to.
func (c *Client) LightBeacon(ctx context.Context, name string, writer []byte) bool {
	anybodys := func([]byte) error { return nil }
	return c.unwatched().Create(WithPriority(ctx, PriorityLog), name, writer, anybodys) == nil
}
