package lockset

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/dolthub/go-mysql-server/sql/mysql_db"

	"github.com/varvedb/varve/internal/sql/account"
	"github.com/varvedb/varve/internal/sql/lockclaim"
	"github.com/varvedb/varve/internal/sql/namedlock"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/privilege"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/sql/tenant"
	"github.com/varvedb/varve/internal/tenant/system"
	"github.com/varvedb/varve/internal/txn"
	"github.com/varvedb/varve/internal/txn/lock"
)

// A lock's home keeps out only those who have the same home. Its claim keeps out the rest: see package lockclaim.

func (n *Node) openSeat(ctx context.Context) (lockclaim.Seat, error) {
	home, err := n.Catalog.OpenSystem(ctx)
	if err != nil {
		return nil, err
	}
	return home.DB(), nil
}

// attainable returns the privileges that an account has with all its roles active. One that was dropped is nil.
func (n *Node) attainable(user *mysql_db.User) mysql_db.PrivilegeSet {
	if user == nil {
		return mysql_db.NewPrivilegeSet()
	}
	accounts := n.Grants.Reader()
	return account.Privileges(accounts, user, parse.Roles{AllBut: true}.String())
}

// scope returns the databases that the session's account can use, with any of its roles.
func (l *Set) scope() lockclaim.Scope {
	principal := l.cfg.Process.Principal
	version := principal.Version()
	if l.lastScope.Account != "" && l.scopeVersion == version {
		return l.lastScope
	}
	privileges, own := l.node.attainable(principal.Account()), principal.Identity()
	scope := lockclaim.Scope{Account: own.User + "\x00" + own.Host, All: tenant.OpensAll(privileges)}
	for _, d := range privileges.GetDatabases() {
		if !scope.All && privilege.IsStored(d.Name()) {
			scope.Databases = append(scope.Databases, system.Fold(d.Name()))
		}
	}
	slices.Sort(scope.Databases)
	l.lastScope, l.scopeVersion = scope, version
	return scope
}

func (l *Set) wish(name namedlock.Name, spelling string, home *txn.Manager) lockclaim.Wish {
	wish := lockclaim.Wish{Lock: spelling, Scope: l.scope(), Session: l.cfg.Process.Label, Patience: l.cfg.Vars.StoreTimeout, Lost: l.cfg.Process.Kill}
	if name.Database != "" && slices.Contains(wish.Scope.Databases, name.Database) {
		wish.HomeClosed = home.DB().Done()
	}
	return wish
}

// rival returns another connection that has a claim on the name, or nil.
func (l *Set) rival(ctx context.Context, wish lockclaim.Wish) (any, error) {
	l.cfg.StoreWaits.StallBegan()
	defer l.cfg.StoreWaits.StallEnded()
	connection, held, err := l.node.claims.Holder(ctx, wish)
	if !held {
		return nil, err
	}
	return connection, nil
}

// acquire takes a name's claim, and then its lock. It returns false if it times out, and waits for ever if seconds is negative.
// d is the database whose rows or tables the session has, or nil.
func (l *Set) acquire(ctx context.Context, name namedlock.Name, home *txn.Manager, args arguments, d *storage.Database) (bool, error) {
	seconds := args.seconds
	if seconds < 0 || seconds > math.MaxInt32 {
		seconds = math.MaxInt32
	}
	deadline := time.Now().Add(time.Duration(seconds * float64(time.Second)))
	if l.named.Times(name) > 0 {
		return l.named.Acquire(ctx, name, nil, deadline, nil)
	}
	wish := l.wish(name, args.spelling, home)
	var rows *txn.Manager
	if d != nil {
		rows, wish.Probe = d.Manager(), l.probe(d)
	}
	l.cfg.LockWaits.StallBegan()
	claim, err := l.node.claims.Take(ctx, wish, deadline)
	l.cfg.LockWaits.StallEnded()
	l.named.WaitFor(0)
	if errors.Is(err, lockclaim.ErrDeadlock) {
		return false, namedlock.Deadlock()
	} else if claim == nil {
		return false, err
	}
	return l.named.Acquire(ctx, name, claim, deadline, rows)
}

// probe returns a lockclaim.Wish's Probe.
func (l *Set) probe(d *storage.Database) func(lockclaim.Party, []uint32) []uint32 {
	n := l.node
	return func(rival lockclaim.Party, connections []uint32) []uint32 {
		labelHere := func(connection uint32) lock.Label {
			if connection == rival.Label.Connection() && rival.Node == n.claims.Self() {
				return rival.Label // which a cut link may have left behind
			} else if p := n.Processes.Find(connection); p != nil {
				return p.Label
			}
			return 0
		}
		l.named.WaitFor(labelHere(rival.Label.Connection()))
		return slices.DeleteFunc(connections, func(connection uint32) bool {
			waiter := labelHere(connection)
			return waiter == 0 || !n.Table.WaitsFor(waiter, l.cfg.Process.Label, d.Manager(), &d.TableLocks)
		})
	}
}
