package placement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/cluster/rpc"
)

func TestReplicasSpreadOverZonesAndStay(t *testing.T) {
	v, fit := NewView(), func(rpc.ID) Fitness { return Fit }
	for i := range 9 {
		name := fmt.Sprint(i)
		v.Nodes[rpc.ID(name)] = Node{ID: rpc.ID(name), Name: name, Zone: fmt.Sprint(i % 3)}
	}
	for i := range 100 {
		id := base.DatabaseID{byte(i)}
		v.Assign(id, Assignment{Owner: "0", Standby: "4"})
		two := v.ChooseReplicas(id, 2, fit)
		if len(two) != 2 || two[0] != "4" || v.Nodes[two[1]].Zone != "2" {
			t.Fatalf("got %v, want the standby, and a node of the third zone", two)
		}
		v.SetReplicas(id, two)
		if all := v.ChooseReplicas(id, 15, fit); len(all) != 8 || !slices.Equal(all[:2], two) || slices.Contains(all, "0") {
			t.Fatalf("got %v after %v, want every node but the owner", all, two)
		}
		after := v.ChooseReplicas(id, 2, func(n rpc.ID) Fitness { return map[rpc.ID]Fitness{"4": Unfit}[n] })
		if after[0] != two[1] || after[1] == "4" || v.Nodes[after[1]].Zone != "1" {
			t.Fatalf("got %v when the first of %v had died", after, two)
		}
	}
}
