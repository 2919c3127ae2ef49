package placement

import (
	"slices"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/cluster/rpc"
)

// SetReplicas replaces the nodes that should answer a database's reads.
func (v *View) SetReplicas(id base.DatabaseID, nodes []rpc.ID) {
	v.count(id, -1)
	v.Replicas[id] = nodes
	if len(nodes) == 0 {
		delete(v.Replicas, id)
	}
	v.count(id, +1)
}

// UsableReplicas returns those of an open database's replicas that can be sent reads.
func (v *View) UsableReplicas(id base.DatabaseID, judge Judge) []rpc.ID {
	owner := v.Databases[id].Owner
	return slices.DeleteFunc(slices.Clone(v.Replicas[id]), func(node rpc.ID) bool {
		n, member := v.Nodes[node]
		return owner == "" || node == owner || !member || judge.of(n) != Fit
	})
}

// ChooseReplicas returns up to count nodes. The present ones stay, since others would have to warm their caches. Each new one
// is in the zone that has fewest, counting the owner. There it is the standby if it can be, which follows the log already.
func (v *View) ChooseReplicas(id base.DatabaseID, count int, judge Judge) []rpc.ID {
	a, chosen := v.Databases[id], v.UsableReplicas(id, judge)
	for len(chosen) < count {
		taken := append([]rpc.ID{a.Owner}, chosen...)
		others := func(node rpc.ID) Fitness {
			if slices.Contains(taken, node) || v.Nodes[node].Slow {
				return Unfit
			}
			return judge(node)
		}
		drawn, fitness := v.draw(id, others, func(n Node) (handicap int) {
			for _, node := range taken {
				if v.Nodes[node].domain() == n.domain() {
					handicap += 2
				}
			}
			if n.ID != a.Standby {
				handicap++
			}
			return handicap
		})
		if fitness != Fit {
			break
		}
		chosen = append(chosen, drawn)
	}
	return chosen[:min(count, len(chosen))]
}
