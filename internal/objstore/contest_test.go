package objstore_test

import (
	"bytes"
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
)

// deaf is a bucket that answers no read, nor any create unless creates is set.
type deaf struct {
	objstore.Bucket
	creates bool
}

func (b deaf) Create(ctx context.Context, name string, data []byte) error {
	if b.creates {
		return b.Bucket.Create(ctx, name, data)
	}
	<-ctx.Done()
	return ctx.Err()
}

func (deaf) Get(ctx context.Context, _ string, _ objstore.Range) ([]byte, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestAContestThatIsGivenUpLeavesNoStall(t *testing.T) {
	name, challenge := objstore.ProbeName(), []byte("joiner")
	wins := func(context.Context, string) (bool, error) { return true, nil }
	for step, run := range map[string]func(context.Context, *objstore.Client){
		"challenge": func(ctx context.Context, c *objstore.Client) { c.SharedWith(ctx, wins, challenge) },
		"contest":   func(ctx context.Context, c *objstore.Client) { c.Contest(ctx, name, challenge) },
		"read back": func(ctx context.Context, c *objstore.Client) { c.SharedWith(ctx, wins, challenge) },
	} {
		synctest.Test(t, func(t *testing.T) {
			c := objstore.NewClient(deaf{simstore.NewMemory(), step == "read back"}, objstore.Config{})
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			run(ctx, c)
			if stall := max(c.Silence(), c.WriteStall(), c.ReadStall(), c.Outage()); stall > 0 {
				t.Errorf("the %s left a stall of %v", step, stall)
			}
		})
	}
}

// garbled is a bucket that loses the reply to the first create of each name, and damages its first read.
type garbled struct {
	objstore.Bucket
	created, read sync.Map
}

func (b *garbled) Create(ctx context.Context, name string, data []byte) error {
	err := b.Bucket.Create(ctx, name, data)
	if _, again := b.created.LoadOrStore(name, true); !again {
		return context.DeadlineExceeded
	}
	return err
}

func (b *garbled) Get(ctx context.Context, name string, part objstore.Range) ([]byte, error) {
	data, err := b.Bucket.Get(ctx, name, part)
	if _, again := b.read.LoadOrStore(name, true); err == nil && !again {
		data = bytes.ToUpper(data)
	}
	return data, err
}

func wantShared(t *testing.T, want bool, own, theirs objstore.Bucket) {
	t.Helper()
	challenge, other := []byte("joiner"), objstore.NewClient(theirs, objstore.Config{})
	rival := func(ctx context.Context, name string) (bool, error) { return other.Contest(ctx, name, challenge) }
	if got, err := objstore.NewClient(own, objstore.Config{}).SharedWith(t.Context(), rival, challenge); got != want || err != nil {
		t.Errorf("shared is %v, and not %v: %v", got, want, err)
	}
}

func TestADamagedReadDoesNotDecideAContest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		own := simstore.NewMemory()
		wantShared(t, true, &garbled{Bucket: own}, &garbled{Bucket: own})
		wantShared(t, false, &garbled{Bucket: own}, &garbled{Bucket: simstore.NewMemory()})
	})
}

// replicated is a bucket whose replica has each object before its create returns, in place of any of that name.
type replicated struct {
	objstore.Bucket
	replica *simstore.Memory
}

func (b replicated) Create(ctx context.Context, name string, data []byte) error {
	if err := b.Bucket.Create(ctx, name, data); err != nil {
		return err
	}
	return b.replica.Put(ctx, name, data)
}

func TestAnInstantReplicaDoesNotPassForItsOriginal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		original := replicated{simstore.NewMemory(), simstore.NewMemory()}
		wantShared(t, false, original, original.replica)
		wantShared(t, false, original.replica, original)
		wantShared(t, true, original, original)
	})
}
