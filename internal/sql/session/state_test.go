package session

import (
	"testing"

	"github.com/varvedb/varve/internal/cluster/rpc"
)

func TestAnOlderNodeIsNotToldOfANewVariable(t *testing.T) {
	const release010 = rpc.ID("ABCDEFGHIJKL@127.0.0.1:7306")
	added, old := variable{name: shedVariable, system: true}, variable{name: lockTimeoutVariable, system: true}
	if added.knownTo(release010) || !added.knownTo(rpc.NewID("127.0.0.1:7306")) {
		t.Error("a new variable must go to new nodes alone")
	}
	if users := (variable{name: shedVariable}); !old.knownTo(release010) || !users.knownTo(release010) {
		t.Error("any other must go to every node")
	}
}
