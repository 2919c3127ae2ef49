package rpc_test

import (
	"errors"
	"testing"

	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/cluster/rpc/rpctest"
)

func TestARequestThatAPeerCanNeverServeIsNotRepeated(t *testing.T) {
	near, far := rpctest.Listen(t), rpctest.Listen(t)
	if _, err := echo.Call(t.Context(), near, far.Self(), ""); !errors.Is(err, rpc.ErrNotSent) || errors.Is(err, version.ErrIncompatible) {
		t.Errorf("a node that is still starting: %v", err)
	}
	far.Complete()
	future := rpc.ID("x" + version.Range{Oldest: version.Latest + 1, Latest: version.Latest + 2}.Tag() + "@" + far.Self().Address())
	for _, to := range []rpc.ID{far.Self(), future} {
		tries := 0
		err := near.Chase(t.Context(), to, func(rpc.ID) error {
			tries++
			_, err := echo.Call(t.Context(), near, to, "")
			return err
		})
		if !errors.Is(err, version.ErrIncompatible) || tries != 1 {
			t.Errorf("%s, after %d tries: %v", to, tries, err)
		}
	}
}
