package session

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/namedlock"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/tenant/system"
	"github.com/varvedb/varve/internal/txn"
)

var lockFunctions = []lockFunction{
	{"get_lock", 2, types.Int8, func(ctx *sql.Context, s *Session, name namedlock.Name, seconds float64) (any, error) {
		var rows *txn.Manager
		if s.tx.main != nil {
			rows = s.tx.main.database.Manager()
		}
		switch acquired, err := s.locks.named.Acquire(ctx, name, seconds, rows); {
		case err != nil:
			return nil, err
		case !acquired:
			return int8(0), nil
		}
		if err := s.locks.awaitLastHolder(ctx); err != nil {
			s.locks.named.Release(name)
			return nil, err
		}
		return int8(1), nil
	}},
	{"release_lock", 1, types.Int8, func(_ *sql.Context, s *Session, name namedlock.Name, _ float64) (any, error) {
		if s.locks.named.Release(name) {
			return int8(1), nil
		} else if _, held := s.engine.namedLocks.Owner(name); held {
			return int8(0), nil
		}
		return nil, nil
	}},
	{"is_free_lock", 1, types.Int8, func(_ *sql.Context, s *Session, name namedlock.Name, _ float64) (any, error) {
		if _, held := s.engine.namedLocks.Owner(name); held {
			return int8(0), nil
		}
		return int8(1), nil
	}},
	{"is_used_lock", 1, types.Uint32, func(_ *sql.Context, s *Session, name namedlock.Name, _ float64) (any, error) {
		if owner, held := s.engine.namedLocks.Owner(name); held {
			return owner, nil
		}
		return nil, nil
	}},
	{"release_all_locks", 0, types.Int32, func(_ *sql.Context, s *Session, _ namedlock.Name, _ float64) (any, error) {
		return s.locks.named.ReleaseAll(), nil
	}},
}

// lockFunction is GET_LOCK or a related function. It takes a name and then a timeout, or fewer.
type lockFunction struct {
	name   string
	args   int
	result sql.Type
	eval   func(ctx *sql.Context, s *Session, name namedlock.Name, seconds float64) (any, error)
}

func (f lockFunction) call(a *expr.Arguments) any {
	ctx := a.Env.Ctx
	s := sessionOf(ctx)
	if err := s.locks.findNamedLocks(ctx); err != nil {
		return a.Fail(err)
	} else if err := s.tx.forbidReplay(); err != nil {
		return a.Fail(err)
	} else if err := s.tx.awaitPending(); err != nil { // the lock's next holder must see what a procedure did under it
		return a.Fail(err)
	}
	name, seconds := namedlock.Name{Database: system.Fold(ctx.GetCurrentDatabase())}, 0.0
	if a.Len() > 0 {
		name.Lock = a.Text(0)
	}
	if a.Len() > 1 {
		seconds = a.Float(1)
	}
	if len(name.Lock) > namedlock.MaxNameBytes {
		return a.Fail(sqlerr.BadLockName.New("Incorrect user-level lock name '%.64s...': it is too long", name.Lock))
	}
	name.Lock = strings.Clone(name.Lock) // it may have been cut from a long string
	v, err := f.eval(ctx, s, name, seconds)
	a.Fail(err)
	return v
}
