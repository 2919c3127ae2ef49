package peer_test

import (
	"errors"
	"testing"

	"github.com/varvedb/varve/internal/peer"
	"github.com/varvedb/varve/internal/peer/peertest"
	"github.com/varvedb/varve/internal/version"
)

func TestARequestThatAPeerCanNeverServeIsNotRepeated(t *testing.T) {
	near, far := peertest.Listen(t), peertest.Listen(t)
	if _, err := echo.Call(t.Context(), near, far.Self(), ""); !errors.Is(err, peer.ErrNotSent) || errors.Is(err, version.ErrIncompatible) {
		t.Errorf("a node that is still starting: %v", err)
	}
	far.Complete()
	future := peer.ID("x" + version.Range{Oldest: version.Latest + 1, Latest: version.Latest + 2}.Tag() + "@" + far.Self().Address())
	for _, to := range []peer.ID{far.Self(), future} {
		tries := 0
		err := near.Chase(t.Context(), to, func(peer.ID) error {
			tries++
			_, err := echo.Call(t.Context(), near, to, "")
			return err
		})
		if !errors.Is(err, version.ErrIncompatible) || tries != 1 {
			t.Errorf("%s, after %d tries: %v", to, tries, err)
		}
	}
}
