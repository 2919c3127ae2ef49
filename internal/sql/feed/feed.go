// Package feed serves a database's commits over MySQL's replication protocol.
//
//	client <── dump.go, on its node <── relay.go <── owner.go, on the database's owner <── the log
//
// The owner turns records into events. The client's node puts those into files, and follows the database when it moves.
//
// Invariants:
//   - A stream has the commits that could be acknowledged, once each and in order, or ends with an error.
//   - That error is 1236 if no retry could cure it.
//   - Nothing is sent unless the account still has its grant, and the database its name, after it has been read.
package feed

import (
	"context"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/cluster/address"
	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/sql/account"
	"github.com/varvedb/varve/internal/sql/binlog"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/sql/tenant"
	"github.com/varvedb/varve/internal/sql/workmem"
	"github.com/varvedb/varve/internal/tenant/system"
)

var errFatal = sqlerr.Code{Number: 1236, State: "HY000"}

// Service is a node's part in all feeds.
type Service struct {
	Catalog *tenant.Catalog
	System  *system.Cache
	Grants  *account.Tables
	Memory  *workmem.Pool
	Peers   *rpc.Network // nil outside a cluster
	// Retention is that of a database which has none of its own.
	Retention time.Duration
	// Forks, unless it is nil, returns the adoptions of the store.
	Forks func(context.Context) ([]address.Fork, error)
}

// history returns the sources of a database's commits.
func (s *Service) history(ctx context.Context, id base.DatabaseID) (binlog.History, error) {
	h := binlog.NewHistory(id)
	if s.Forks == nil {
		return h, nil
	}
	ctx, cancel := context.WithTimeout(ctx, system.StoreTimeout(ctx))
	defer cancel()
	forks, err := s.Forks(ctx)
	for _, f := range forks {
		h = h.Fork(f.Nonce, f.Shared[id])
	}
	return h, err
}

// Granted returns the database whose feed an account may read, or "" if there is none. Clients ask
// for a log or a position before they name a database, so the grant has to choose it.
func Granted(p *account.Principal) (name string, _ error) {
	for _, d := range p.Privileges().GetDatabases() {
		if !d.Has(sql.PrivilegeType_ReplicationSlave) {
			continue
		} else if name != "" {
			return "", sqlerr.Unsupported.New("This account has REPLICATION SLAVE on both '%s' and '%s'; each database's feed needs an account of its own", name, d.Name())
		}
		name = d.Name()
	}
	return name, nil
}

// heldSince returns the time before which an account reads nothing. It is zero for one that has SUPER.
func (s *Service) heldSince(p *account.Principal, database string) base.Timestamp {
	user := p.Account()
	if user == nil {
		return account.Never
	}
	accounts := s.Grants.Reader()
	return account.HeldSince(accounts, user, sql.PrivilegeType_ReplicationSlave, database, "")
}

func (s *Service) open(ctx context.Context, name string) (*storage.Database, error) {
	named, err := s.Catalog.Names(ctx, []string{name})
	if err != nil {
		return nil, err
	}
	entry, exists := named.Lookup(name)
	if !exists {
		return nil, sqlerr.UnknownDatabase.New("Unknown database '%.200s'", name)
	}
	return s.Catalog.OpenEntry(ctx, entry)
}

// Switch is the command varve.set_feed(database, 'on' or 'off').
//
// Gain: replicas, caches and warehouses can follow the database, and varve log can list its commits.
// It is off by default because each commit then logs its old rows too, which costs CPU and storage.
// Turn it on for a database that something is to follow.
// Journal: journal/feed.md.
func (s *Service) Switch(ctx context.Context, args []string) ([][]string, error) {
	on, ok := map[string]bool{"on": true, "off": false}[strings.ToLower(args[1])]
	if !ok {
		return nil, sqlerr.WrongArguments.New("%.40q is not on or off", args[1])
	}
	d, err := s.open(ctx, args[0])
	if err != nil {
		return nil, err
	}
	return nil, d.SetFeed(ctx, on, system.StoreTimeout(ctx))
}
