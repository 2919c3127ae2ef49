package main

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/go-sql-driver/mysql"
	"golang.org/x/sync/semaphore"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// failoverPatience is how long a command that is expected to end waits for a database to be served again.
const failoverPatience = time.Minute

// anyNode is for a command that must outlast the node that it was given.
type anyNode struct {
	adminOptions
	servers []string            // that one first
	lost    *atomic.Int64       // how many times it has moved on to the next
	turns   *semaphore.Weighted // held for a call, but not between its tries
}

// meetNodes asks for the other nodes' addresses. It trusts them only if the cluster knows
// this node by the address that reached it, since they may mean something else on this machine.
func (o adminOptions) meetNodes(ctx context.Context) (anyNode, error) {
	nodes, err := o.call(ctx, "nodes")
	var servers []string
	for _, node := range nodes {
		servers = append(servers, node["mysql"])
	}
	if i := slices.Index(servers, o.server); i >= 0 {
		servers = slices.Concat(servers[i:], servers[:i])
	} else {
		servers = []string{o.server}
	}
	return anyNode{o, servers, new(atomic.Int64), semaphore.NewWeighted(parallelDatabases)}, err
}

// call goes to the node that last answered. If that does not, the next call goes to another.
func (n anyNode) call(ctx context.Context, name string, args ...any) ([]map[string]string, error) {
	if err := n.turns.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer n.turns.Release(1)
	lost := n.lost.Load()
	n.server = n.servers[int(lost)%len(n.servers)]
	rows, err := n.adminOptions.call(ctx, name, args...)
	if err != nil && isFailover(err, 0) {
		n.lost.CompareAndSwap(lost, lost+1)
	}
	return rows, err
}

// insist repeats a call that does no harm twice, for as long as mayPass says that it may work later.
func (n anyNode) insist(ctx context.Context, mayPass func(err error, failingFor time.Duration) bool, name string, args ...any) ([]map[string]string, error) {
	var failingSince time.Time
	for {
		began := time.Now()
		rows, err := n.call(ctx, name, args...)
		if failingSince.IsZero() || time.Since(began) > failoverPatience { // it had been at work
			failingSince = time.Now()
		}
		if err == nil || ctx.Err() != nil || !mayPass(err, time.Since(failingSince)) {
			return rows, err
		}
		if err := clock.Sleep(ctx, min(time.Second+time.Since(failingSince)/4, roundEvery)); err != nil {
			return nil, err
		}
	}
}

func isFailover(err error, failingFor time.Duration) bool {
	status := classify(err).status
	return failingFor < failoverPatience && (status == exitUnavailable || status == exitUnknown)
}

func hasCode(err error, code sqlerr.Code) bool {
	return errors.Is(err, &mysql.MySQLError{Number: uint16(code.Number)})
}
