package rpc_test

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/cluster/rpc"
)

func TestAChaseIsTimedFromWhenItsRequestWasLastServed(t *testing.T) {
	for served, want := range map[bool]error{true: nil, false: base.ErrNotCommitted} {
		synctest.Test(t, func(t *testing.T) {
			tries := 0
			err := new(rpc.Network).Chase(t.Context(), "a", func(rpc.ID) error {
				tries++
				if tries == 5 {
					return nil
				}
				time.Sleep(20 * time.Second)
				return &base.Elsewhere{Node: "b", JustLeft: served}
			})
			if !errors.Is(err, want) {
				t.Errorf("got %v, want %v", err, want)
			}
		})
	}
}

func TestOnlyANodeThatIsStoppingGivesUpEarlyOnAnotherThatIs(t *testing.T) {
	for _, stopping := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			n, began := new(rpc.Network), time.Now()
			if stopping {
				n.BeginRefusing()
			}
			err := n.Chase(t.Context(), "a", func(rpc.ID) error { return rpc.ErrStopping })
			if took := time.Since(began); !errors.Is(err, base.ErrNotCommitted) || stopping != (took < 2*time.Second) {
				t.Errorf("stopping: %t; got %v after %v", stopping, err, took)
			}
		})
	}
}
