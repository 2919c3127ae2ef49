package objstore

import "context"

// CreateOnce sends one PUT, and succeeds only if the store says that this very request created the object.
// Unlike TryCreate it fails on a 412 even if the name holds data. After an error the PUT may still land, at any time.
func (c *Client) CreateOnce(ctx context.Context, name string, data []byte) error {
	r := c.createRequest(ctx, name, data)
	return r.describe(c.once(ctx, r).err)
}

// onceBytes is the size that GetOnce expects. A read of unknown size would be given time, and room on the link, for megabytes.
const onceBytes = 1 << 10

// GetOnce sends one GET for a small object, and returns the reply as it is. The request is sent
// after the call has begun, and shares no other's reply, so it shows the store as it was at some moment of the call.
func (c *Client) GetOnce(ctx context.Context, name string) ([]byte, error) {
	r := c.getRequest(ctx, name, Range{})
	r.hedged, r.bytes = false, onceBytes
	t, err := c.scheduler.enter(ctx, c.tenant, r)
	if err != nil {
		return nil, r.describe(r.abandoned(ctx, nil))
	}
	defer c.scheduler.leave(r, t)
	got := c.try(ctx, r, t)
	return got.data, r.describe(got.err)
}
