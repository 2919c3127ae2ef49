package server

import (
	"context"
	"fmt"
	"strconv"

	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/server/metrics"
	"github.com/varvedb/varve/internal/tenant/lifecycle"
)

func (p *Process) setReplicas(ctx context.Context, args []string) ([][]string, error) {
	count, err := strconv.Atoi(args[1])
	if err != nil {
		return nil, fmt.Errorf("%w: %.40q is not a number of replicas", lifecycle.ErrInvalid, args[1])
	} else if count > 0 && p.cluster == nil {
		return nil, fmt.Errorf("%w: replicas need a cluster; start the nodes with --etcd", lifecycle.ErrInvalid)
	}
	return nil, p.lifecycleManager.SetReplicas(ctx, args[0], count)
}

func (p *Process) listReplicas(ctx context.Context, args []string) (rows [][]string, _ error) {
	d, err := p.findDatabase(ctx, args[0])
	if err != nil || p.cluster == nil {
		return nil, err
	}
	for _, id := range p.cluster.Standbys.Replicas(d.ID) {
		n, _ := p.cluster.Directory.Member(id)
		rows = append(rows, []string{n.Name, n.Zone, n.MySQL})
	}
	return rows, nil
}

func (p *Process) collectReplicas(s metrics.Series) {
	var stats db.ReplicaStats
	if p.cluster != nil {
		stats = p.cluster.Standbys.Stats()
	}
	s.Counter("replica_reads_total", "Transactions that have read from a replica on this node.", float64(stats.Reads))
	s.Counter("replica_passed_reads_total", "Transactions that a replica on this node has left to the owner.", float64(stats.Passed))
	s.Counter("replica_questions_total", "Read indexes that this node's replicas have asked for.", float64(stats.Questions))
}
