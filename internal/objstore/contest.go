package objstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

// Two nodes learn whether they have one store by creating the same names: one calls SharedWith, and has the other call Contest.

// contenderBytes is what Contest writes.
const contenderBytes = "contender\n"

// unwatched returns a view whose requests have no say in whether the store seems to work for this node. A contest's
// requests may be given up on a store that is only slow, and an idle node has no later ones to end the stall.
func (c *Client) unwatched() *Client {
	view, now := *c, time.Now()
	view.silence, view.writeStall = &silence{start: now}, &silence{start: now}
	view.readStall, view.badReads = &silence{start: now}, &silence{start: now}
	view.outages, view.throttledAt = new(outages), new(atomic.Pointer[time.Time])
	return &view
}

// A Rival has another node Contest a name.
type Rival func(ctx context.Context, name string) (won bool, _ error)

// SharedWith reports whether a rival has this very store. The challenge is what this node writes, which the rival must know.
// Each of the two goes first in one contest, since a replica may receive an object in time to make its node lose.
func (c *Client) SharedWith(ctx context.Context, rival Rival, challenge []byte) (bool, error) {
	c, ctx = c.unwatched(), WithPriority(ctx, PriorityLog)
	var rivalLost, rivalWon bool
	contests, ctx := errgroup.WithContext(ctx)
	contests.Go(func() (err error) {
		rivalLost, err = c.goFirst(ctx, rival, challenge)
		return err
	})
	contests.Go(func() (err error) {
		// This node cannot see whether the rival's object was deleted as litter, so it takes two wins to disprove.
		if rivalWon, err = c.goSecond(ctx, rival, challenge); !rivalWon && err == nil {
			rivalWon, err = c.goSecond(ctx, rival, challenge)
		}
		return err
	})
	err := contests.Wait()
	return rivalLost && rivalWon, err
}

func (c *Client) goFirst(ctx context.Context, rival Rival, challenge []byte) (oneWinner bool, _ error) {
	name := ProbeName()
	if err := c.Create(ctx, name, challenge, nil); err != nil {
		return false, err
	}
	if won, err := rival(ctx, name); !won || err != nil {
		return err == nil, err
	}
	if stored, err := c.Read(ctx, name, Range{}, checkContested(challenge)); err != nil || bytes.Equal(stored, challenge) {
		return false, err
	}
	// A node whose clock is far ahead has deleted the challenge as litter, or else replication has overwritten it.
	// Only in one store does a deletion here free the name there.
	if err := c.Delete(ctx, []string{name}); err != nil {
		return false, err
	}
	return rival(ctx, name)
}

func (c *Client) goSecond(ctx context.Context, rival Rival, challenge []byte) (oneWinner bool, _ error) {
	name := ProbeName()
	if _, err := rival(ctx, name); err != nil {
		return false, err
	}
	won, err := c.contend(ctx, name, challenge, challenge)
	return !won && err == nil, err
}

// Contest creates a name for another node's SharedWith, and reports whether it won.
func (c *Client) Contest(ctx context.Context, name string, challenge []byte) (won bool, _ error) {
	if !strings.HasPrefix(name, probePrefix) {
		return false, fmt.Errorf("%q is not the name of a probe", name)
	}
	return c.unwatched().contend(WithPriority(ctx, PriorityLog), name, []byte(contenderBytes), challenge)
}

// contend is Create, but reads the object only if it may have lost to a try of its own.
func (c *Client) contend(ctx context.Context, name string, data, challenge []byte) (won bool, _ error) {
	r := c.createRequest(ctx, name, data)
	err := c.persist(ctx, r).err
	if r.failures > 0 {
		err = c.settle(ctx, r, err, data, checkContested(challenge))
	}
	if errors.Is(err, ErrExists) {
		return false, nil
	}
	return err == nil, err
}

// checkContested has a body read again if neither node wrote it.
func checkContested(challenge []byte) func([]byte) error {
	return func(stored []byte) error {
		if !bytes.Equal(stored, challenge) && string(stored) != contenderBytes {
			return errOtherBytes
		}
		return nil
	}
}
