package placement

import (
	"testing"
	"time"

	"github.com/varvedb/varve/internal/cluster/rpc"
)

func TestANewNodeWaitsForThoseThatStartWithIt(t *testing.T) {
	s, v := Start{Unit: time.Second}, NewView()
	for _, step := range []struct {
		at             time.Duration
		node           rpc.ID
		starting, wait bool
	}{
		{0, "self", true, true},
		{800 * time.Millisecond, "b", true, true},
		{1500 * time.Millisecond, "b", true, true},
		{2 * time.Second, "b", true, false}, // nobody else is coming
		{4 * time.Second, "self", false, true},
		{6 * time.Second, "b", true, true},
		{7 * time.Second, "b", true, false}, // b may never serve
	} {
		v.Nodes[step.node] = Node{ID: step.node, Starting: step.starting}
		wait, over := s.Observe(time.Unix(0, 0).Add(step.at), v, "self")
		if wait != step.wait || over != (step.at == 7*time.Second) {
			t.Errorf("at %v: wait is %v, and over is %v", step.at, wait, over)
		}
	}
}
