package objstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"
)

// TakenError reports that a name holds someone else's bytes. It matches ErrExists.
type TakenError struct {
	Name string
	Data []byte
}

func (e *TakenError) Error() string { return fmt.Sprintf("%s was created by someone else", e.Name) }

func (e *TakenError) Unwrap() error { return ErrExists }

// Create stores data under name, sending the same bytes until it knows the
// outcome. It returns nil if name holds exactly data, and a *TakenError if name
// holds other bytes, which passed check. After any other error, ErrRejected
// included, some try may have landed or may yet land. The caller must not
// modify data afterwards.
//
// A nil check means that nobody else can want the name, so other bytes under it are a *base.CorruptionError.
//
// The create is hedged. To the store a hedge is only one more try: whichever loses finds the other's bytes.
func (c *Client) Create(ctx context.Context, name string, data []byte, check func([]byte) error) error {
	r := c.createRequest(ctx, name, data)
	r.hedged = true
	return c.settle(ctx, r, c.persist(ctx, r).err, data, check)
}

// TryCreate is Create with exactly one PUT, for a caller that has a better use
// for a retry than to send the same bytes.
func (c *Client) TryCreate(ctx context.Context, name string, data []byte, check func([]byte) error) error {
	r := c.createRequest(ctx, name, data)
	answer := c.once(ctx, r).err
	// On a very slow store the read may need a sounding, and then a try.
	limit := readBackLimit + 2*max(c.allowance(kindCreate), c.allowance(kindGet))
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(limit, func() { cancel(errNotReadBack) })
	defer timer.Stop()
	// On a narrow link the next try would be cut off at the same point, so a body that is arriving is waited for.
	return c.settle(WithMovementObserver(ctx, func() { timer.Reset(limit) }), r, answer, data, check)
}

// readBackLimit bounds TryCreate's wait for bytes of the object that it lost to. That may
// since have been deleted, and then another try will tell more than waiting.
const readBackLimit = 15 * time.Second

var errNotReadBack = errors.New("the name is taken, but its object was not read in time")

func (c *Client) createRequest(ctx context.Context, name string, data []byte) *request {
	return &request{
		kind: kindCreate, name: name, bytes: int64(len(data)), priority: PriorityOf(ctx),
		call: func(ctx context.Context) reply {
			if err := c.atomicity.admit(name); err != nil {
				return reply{err: err}
			}
			return reply{err: c.bucket.Create(ctx, name, data)}
		},
	}
}

var errOtherBytes = errors.New("it does not hold the bytes that were written")

// settle turns the answer to a create into its outcome. Even a first try can
// lose to our own bytes, sent by an earlier call, so every loss is looked into.
func (c *Client) settle(ctx context.Context, r *request, answer error, data []byte, check func([]byte) error) error {
	if !errors.Is(answer, ErrExists) {
		return r.describe(answer)
	}
	stored, err := c.Read(ctx, r.name, Range{}, func(stored []byte) error {
		switch {
		case bytes.Equal(stored, data):
			return nil
		case check == nil:
			return errOtherBytes
		}
		return check(stored)
	})
	switch {
	case err != nil:
		return r.describe(err)
	case !bytes.Equal(stored, data):
		return &TakenError{Name: r.name, Data: stored}
	}
	return nil
}
