package variable

import (
	"testing"

	"github.com/varvedb/varve/internal/cluster/rpc"
)

func TestAnOlderNodeIsNotToldOfANewVariable(t *testing.T) {
	const release010 = rpc.ID("ABCDEFGHIJKL@127.0.0.1:7306")
	added, old := Name{name: shedVariable, system: true}, Name{name: lockTimeoutVariable, system: true}
	if added.knownTo(release010) || !added.knownTo(rpc.NewID("127.0.0.1:7306")) {
		t.Error("a new variable must go to new nodes alone")
	}
	if users := (Name{name: shedVariable}); !old.knownTo(release010) || !users.knownTo(release010) {
		t.Error("any other must go to every node")
	}
}
