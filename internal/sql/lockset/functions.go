package lockset

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/lockclaim"
	"github.com/varvedb/varve/internal/sql/namedlock"
	"github.com/varvedb/varve/internal/sql/privilege"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/value"
	"github.com/varvedb/varve/internal/tenant/system"
	"github.com/varvedb/varve/internal/txn"
)

// maxGlobalLocks bounds the list of them that goes with each forwarded statement.
const maxGlobalLocks = 1024

var lockFunctions = []lockFunction{
	{"get_lock", 2, types.Int8, (*Set).getLock},
	{"release_lock", 1, types.Int8, (*Set).releaseLock},
	{"is_free_lock", 1, types.Int8, func(l *Set, ctx *sql.Context, name namedlock.Name, args arguments) (any, error) {
		if owner, err := l.owner(ctx, name, args.spelling); owner != nil || err != nil {
			return int8(0), err
		}
		return int8(1), nil
	}},
	{"is_used_lock", 1, types.Uint32, func(l *Set, ctx *sql.Context, name namedlock.Name, args arguments) (any, error) {
		return l.owner(ctx, name, args.spelling)
	}},
	{"release_all_locks", 0, types.Int32, func(l *Set, ctx *sql.Context, name namedlock.Name, _ arguments) (any, error) {
		if err := l.prepareRelease(ctx, name, false); err != nil {
			return nil, err
		}
		return l.ReleaseNamed(), nil
	}},
}

// Session is a sql.Session that has locks. The functions find it when they are evaluated, since sessions share plans.
type Session interface{ Locks() *Set }

// Functions returns GET_LOCK and the related functions.
func Functions() (all []*expr.Function) {
	for _, f := range lockFunctions {
		all = append(all, &expr.Function{Name: f.name, Operands: "sn"[:f.args], Result: expr.Returns(f.result), Traits: expr.Varies | expr.MayBeNull | expr.ActsAsSession, Eval: f.call})
	}
	return all
}

// lockFunction is GET_LOCK or a related function. It takes a name and then a timeout, or fewer.
type lockFunction struct {
	name   string
	args   int
	result sql.Type
	eval   func(l *Set, ctx *sql.Context, name namedlock.Name, args arguments) (any, error)
}

type arguments struct {
	spelling string // of the name, which a claim keeps, since an arbiter of release 0.3.0 does not fold it
	seconds  float64
}

func (f lockFunction) call(a *expr.Arguments) value.Value {
	ctx := a.Env.Ctx
	l := ctx.Session.(Session).Locks()
	if l.Borrowed { // in stored code, which the router cannot see
		return a.Fail(ErrHeld)
	}
	database, args := "", arguments{}
	if current := ctx.GetCurrentDatabase(); privilege.IsStored(current) {
		database = system.Fold(current)
	}
	if a.Len() > 0 {
		args.spelling = a.Text(0)
	}
	if a.Len() > 1 {
		args.seconds = a.Float(1)
	}
	if len(args.spelling) > namedlock.MaxNameBytes {
		return a.Fail(sqlerr.BadLockName.New("Incorrect user-level lock name '%.64s...': it is too long", args.spelling))
	}
	args.spelling = strings.Clone(args.spelling) // it may have been cut from a long string
	name := l.nameIn(database, lockclaim.Fold(args.spelling))
	if f.name != "get_lock" {
		l.recordOther()
	} else if l.named.Times(name) == 0 {
		l.releaseSpare()
	}
	v, err := f.eval(l, ctx, name, args)
	if err != nil {
		return a.Fail(err)
	}
	return row.Unbox(v)
}

// findHome returns the home of a named lock, or has the statement sent to the node that owns it. Outside a cluster
// one process has every database, so the system database stands for them all, and a lock outlasts DROP DATABASE.
func (l *Set) findHome(ctx *sql.Context, name namedlock.Name) (*txn.Manager, error) {
	if l.node.clustered() && name.Database != "" {
		d, err := l.cfg.Host.OpenCurrent(ctx)
		if err != nil {
			return nil, err
		}
		return d.Manager(), nil
	}
	l.cfg.StoreWaits.StallBegan() // it may wait for a takeover
	defer l.cfg.StoreWaits.StallEnded()
	home, err := l.node.Catalog.OpenSystem(ctx)
	if elsewhere, moved := errors.AsType[*base.Elsewhere](err); moved {
		return nil, l.cfg.Host.Follow(elsewhere)
	}
	return home, err
}

// prepareRelease lets a global lock be released on any node, and after the current database has been dropped.
func (l *Set) prepareRelease(ctx *sql.Context, name namedlock.Name, undoable bool) error {
	if name.Database != "" {
		if _, err := l.findHome(ctx, name); err != nil && !sql.ErrDatabaseNotFound.Is(err) {
			return err
		}
	}
	_, err := l.cfg.Host.Prepare(undoable)
	return err
}

// awaitStore calls wait, for at most @@varve_store_timeout.
func (l *Set) awaitStore(ctx context.Context, wait func(context.Context) error) error {
	if limit := l.cfg.Vars.StoreTimeout; limit > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, limit)
		defer cancel()
	}
	l.cfg.StoreWaits.StallBegan()
	defer l.cfg.StoreWaits.StallEnded()
	return wait(ctx)
}

// confirmGrant returns once a lock that has been taken here may be shown to the client.
func (l *Set) confirmGrant(ctx context.Context, home *txn.Manager) error {
	defer home.Begin(txn.Options{ReadOnly: true}).Abort() // closed as idle, it would begin its grace period again
	l.cfg.StoreWaits.StallBegan()
	err := home.DB().AwaitGrace(ctx)
	l.cfg.StoreWaits.StallEnded()
	if err != nil {
		return err
	}
	return l.awaitStore(ctx, home.DB().ConfirmGrant)
}

func (l *Set) confirmLease(ctx context.Context, home *txn.Manager) error {
	return l.awaitStore(ctx, func(ctx context.Context) error { return home.DB().Confirm(ctx, 0) })
}

func (l *Set) getLock(ctx *sql.Context, name namedlock.Name, args arguments) (any, error) {
	if name.Database == "" && len(l.global) >= maxGlobalLocks {
		return nil, sqlerr.TooLarge.New("A session can take at most %d named locks with no current database", maxGlobalLocks)
	}
	home, err := l.findHome(ctx, name)
	if err != nil {
		return nil, err
	}
	undo, err := l.cfg.Host.Prepare(true)
	if err != nil {
		return nil, err
	}
	_, d := l.cfg.Host.Main()
	acquired, err := l.acquire(ctx, name, home, args, cmp.Or(d, l.tablesIn))
	if err != nil {
		return nil, err
	}
	home, err = l.findHome(ctx, name) // it may have moved during the wait
	if err == nil && !acquired {
		return int8(0), l.confirmLease(ctx, home)
	}
	if err == nil {
		err = l.awaitLastHolder(ctx, name)
	}
	if err == nil {
		err = l.confirmGrant(ctx, home)
	}
	if err != nil {
		if acquired {
			l.named.Release(name)
		}
		undo()
		return nil, err
	}
	l.noteGrant(name, args.spelling, home)
	if l.named.Times(name) == 1 {
		if err := l.cfg.Host.SeeLastHolder(txn.GuardOf(name.Lock)); err != nil {
			l.spare = append(l.spare, name)
			return nil, err
		}
	}
	l.recordGrant(name)
	return int8(1), nil
}

// awaitLastHolder returns once reads see all that earlier holders have written to the current database.
// In a cluster that is the lock's home, for which confirmGrant does the same.
func (l *Set) awaitLastHolder(ctx *sql.Context, name namedlock.Name) error {
	if l.node.clustered() || name.Database == "" {
		return nil
	}
	d, err := l.cfg.Host.OpenCurrent(ctx)
	if sql.ErrDatabaseNotFound.Is(err) {
		return nil
	} else if err != nil {
		return err
	}
	stored := d.Manager().DB()
	return l.awaitStore(ctx, func(ctx context.Context) error { return stored.Confirm(ctx, stored.Last().Seq) })
}

func (l *Set) noteGrant(name namedlock.Name, spelling string, home *txn.Manager) {
	if l.namedWatches == nil {
		l.namedWatches = map[string]*lockWatch{}
	}
	if l.namedWatches[name.Database] == nil {
		l.namedWatches[name.Database] = l.watch(home)
	}
	if name.Database == "" {
		l.global = append(l.global, spelling)
	}
}

func (l *Set) releaseLock(ctx *sql.Context, name namedlock.Name, args arguments) (any, error) {
	own, held := l.findOwn(name)
	if !held {
		owner, err := l.owner(ctx, name, args.spelling)
		if owner == nil {
			return nil, err
		}
		return int8(0), nil
	}
	recent := l.lastGrant(own)
	if err := l.prepareRelease(ctx, name, recent >= 0 && l.cfg.Host.Releasing(l.granted[recent].at)); err != nil {
		return nil, err
	} else if recent >= 0 {
		l.granted = slices.Delete(l.granted, recent, recent+1)
	}
	l.Check()
	l.releaseOnce(own)
	return int8(1), nil
}

func (l *Set) releaseOnce(own namedlock.Name) {
	if own.Database == "" {
		i := slices.IndexFunc(l.global, func(spelling string) bool { return lockclaim.Fold(spelling) == own.Lock })
		l.global = slices.Delete(l.global, i, i+1)
	}
	l.releaseHere(own)
}

// owner returns the connection that holds a lock, or nil.
func (l *Set) owner(ctx *sql.Context, name namedlock.Name, spelling string) (connection any, _ error) {
	home, err := l.findHome(ctx, name)
	if err == nil {
		_, err = l.cfg.Host.Prepare(true)
	}
	if err != nil {
		return nil, err
	}
	err = l.awaitStore(ctx, func(ctx context.Context) error {
		owner, held, err := l.named.Owner(ctx, name)
		if held {
			connection = owner
		} else if _, own := l.findOwn(name); own && err == nil {
			connection, err = l.cfg.Process.ID, l.confirmHeld(ctx)
		}
		return err
	})
	if err == nil && connection == nil {
		connection, err = l.rival(ctx, l.wish(name, spelling, home))
	}
	if err != nil {
		return nil, err
	}
	if err := l.confirmLease(ctx, home); err != nil {
		return nil, err
	}
	return connection, nil
}
