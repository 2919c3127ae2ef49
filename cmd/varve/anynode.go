package main

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/go-sql-driver/mysql"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// failoverPatience is how long a command that is expected to end waits for a database to be served again.
const failoverPatience = time.Minute

// anyNode is for a command that must outlast the node that it was given.
type anyNode struct {
	adminOptions
	servers []string // that one first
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
		return anyNode{o, slices.Concat(servers[i:], servers[:i])}, err
	}
	return anyNode{o, []string{o.server}}, err
}

// insist repeats a call that does no harm twice, for as long as mayPass says that it may work later.
func (n anyNode) insist(ctx context.Context, mayPass func(err error, failingFor time.Duration) bool, name string, args ...any) ([]map[string]string, error) {
	var failingSince time.Time
	for try := 0; ; try++ {
		n.server = n.servers[try%len(n.servers)]
		began := time.Now()
		rows, err := n.call(ctx, name, args...)
		if errors.Is(err, syscall.ECONNREFUSED) && try < len(n.servers)-1 {
			continue // a node that is down is no reason to pause
		}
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
