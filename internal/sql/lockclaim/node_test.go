package lockclaim

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/cluster/rpc/rpctest"
	"github.com/varvedb/varve/internal/txn/lock"
)

type fakeSeat struct {
	graceEnd   time.Time
	storeDelay time.Duration
}

func (*fakeSeat) AddHolder()    {}
func (*fakeSeat) RemoveHolder() {}
func (*fakeSeat) Err() error    { return nil }

func (s *fakeSeat) Confirm(ctx context.Context, _ base.Seq) error {
	return clock.Sleep(ctx, s.storeDelay)
}

func (s *fakeSeat) AwaitGrace(ctx context.Context) error {
	return clock.Sleep(ctx, max(0, time.Until(s.graceEnd)))
}

// rig is a node that is its own arbiter, and so sends nothing.
type rig struct {
	*testing.T
	Node
	current atomic.Pointer[fakeSeat] // nil while nobody owns the system database
	losses  atomic.Int32
}

var admin, tenant = Scope{Account: "root", All: true}, Scope{Account: "u", Databases: []string{"d"}}

func withRig(t *testing.T, test func(*rig)) {
	r := new(rig)
	r.current.Store(new(fakeSeat))
	r.Join(rpctest.Listen(t), func(context.Context) (Seat, error) {
		if seat := r.current.Load(); seat != nil {
			return seat, nil
		}
		return nil, errors.New("no owner")
	})
	synctest.Test(t, func(t *testing.T) {
		r.T, now = t, clock.Runtime().Now
		defer time.Sleep(time.Minute) // for the node's goroutines to end
		test(r)
	})
}

func (r *rig) try(scope Scope, name string) *Lease {
	w := Wish{Lock: name, Scope: scope, Session: lock.NewLabel(1), HomeClosed: make(chan struct{}), Lost: func() { r.losses.Add(1) }}
	l, err := r.Take(r.Context(), w, time.Now())
	if err != nil {
		r.Fatal(err)
	}
	return l
}

func (r *rig) isFree(scope Scope, name string) bool {
	l := r.try(scope, name)
	if l != nil {
		l.End()
	}
	return l != nil
}

func (r *rig) failOver(outage time.Duration) {
	r.current.Store(nil)
	time.Sleep(outage)
	r.current.Store(&fakeSeat{graceEnd: time.Now().Add(life)})
}

func TestAClaimOutlastsAShortFailoverAndIsLostInALongOne(t *testing.T) {
	for _, scope := range []Scope{admin, tenant} {
		for outage, wantLost := range map[time.Duration]bool{reliance - time.Second: false, reliance + time.Second: true} {
			withRig(t, func(r *rig) {
				l := r.try(scope, "job")
				defer l.End()
				time.Sleep(3 * rest)
				r.failOver(outage)
				free := r.isFree(admin, "job")
				if told, lapsed := r.losses.Load() == 1, l.Until() <= now(); free != wantLost || told != wantLost || lapsed != wantLost {
					r.Errorf("%s after %v: free is %v, told is %v, lapsed is %v", scope.Account, outage, free, told, lapsed)
				}
			})
		}
	}
}

func TestANewArbiterLeavesTimeToStateClaimsAgain(t *testing.T) {
	withRig(t, func(r *rig) {
		defer r.try(admin, "job").End()
		r.failOver(0)
		if r.isFree(admin, "job") {
			r.Error("the name has two holders")
		}
	})
}

func TestAClaimWaitsForTheArbitersStoreOnlyAsLongAsItsSessionAllows(t *testing.T) {
	for _, delay := range []time.Duration{time.Hour, reliance - time.Second} {
		withRig(t, func(r *rig) {
			r.current.Store(&fakeSeat{storeDelay: delay})
			began := time.Now()
			_, err := r.Take(r.Context(), Wish{Scope: admin, Patience: 10 * time.Second}, began)
			if !errors.Is(err, errTimedOut) || time.Since(began) > 10*time.Second+reliance {
				r.Errorf("got %v after %v", err, time.Since(began))
			}
		})
	}
}

func TestATenantDoesNotWaitForANewArbiter(t *testing.T) {
	withRig(t, func(r *rig) {
		defer r.try(tenant, "first").End()
		r.failOver(time.Second)
		began := time.Now()
		if first, second := r.isFree(tenant, "first"), r.isFree(tenant, "second"); first || !second || time.Since(began) > 0 {
			r.Errorf("got %v and %v after %v", first, second, time.Since(began))
		}
	})
}

func TestTheArbiterKeepsASilentNodesClaimForLongerThanThatReliesOnIt(t *testing.T) {
	withRig(t, func(r *rig) {
		r.call(r.Context(), request{Take: &poll{Claim: claim{ID: 1, Lock: []byte("job"), Scope: tenant, Party: Party{Node: "silent"}}}})
		time.Sleep(reliance)
		early := r.isFree(admin, "job")
		time.Sleep(life)
		if late := r.isFree(admin, "job"); early || !late {
			r.Errorf("free is %v and then %v", early, late)
		}
	})
}
