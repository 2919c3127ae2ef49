package run

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/past"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/privilege"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/tenant/system"
	"github.com/varvedb/varve/internal/txn"
)

// locator finds a database by name: on this node, as a stand-in that has only the schema of one on
// another node, or as it was at an earlier time.
type locator struct {
	*core
	tx *txnManager
}

// Open returns a database for the planner. If another node owns it, the statement is sent there. But a
// statement that was sent here for another database, or whose transaction is here, gets a stand-in.
func (l *locator) Open(ctx *sql.Context, name string) (*storage.Database, error) {
	if err := l.access.CheckConfinement(name); err != nil {
		return nil, err
	}
	l.tracker.StallBegan() // it may wait for a takeover
	d, err := l.tx.open(ctx, name)
	l.tracker.Resume()
	elsewhere, moved := errors.AsType[*base.Elsewhere](err)
	if err == nil {
		return l.atMoment(ctx, d)
	} else if !moved {
		return nil, err
	}
	follows := l.run.request.Follows
	if !l.tx.keepsFrom(elsewhere) && (follows == base.SystemDatabase || follows == elsewhere.DB) {
		return nil, l.tx.needs(elsewhere)
	}
	if d, err = l.look(ctx, name); err != nil {
		return nil, err
	}
	return l.atMoment(ctx, d)
}

// look returns a database or, if it is elsewhere, a stand-in that has only its schema.
func (l *locator) look(ctx *sql.Context, name string) (d *storage.Database, err error) {
	if err := l.access.CheckConfinement(name); err != nil {
		return nil, err
	}
	if d := l.run.standIns[system.Fold(name)]; d != nil {
		return d, nil
	}
	entry, err := l.engine.catalog.Find(ctx, name)
	if err == nil {
		d, err = l.engine.reach(ctx, entry)
	}
	if err == nil {
		d, err = l.keepStandIn(ctx, d)
	}
	return d, err
}

// keepStandIn takes what Engine.reach has found, and returns what to describe. The rest of the statement sees the same stand-in.
func (l *locator) keepStandIn(ctx context.Context, d *storage.Database) (*storage.Database, error) {
	main := l.tx.main
	switch isMain := main != nil && main.database.ID() == idOf(d); {
	case isMain && main.database.OnReplica(): // the owner may have a later schema than its snapshot
		outline, err := main.database.OutlineIn(ctx, main.Txn, d, nil)
		if err != nil {
			return nil, err
		}
		d = storage.NewStandIn(d.Name(), outline, &base.Elsewhere{DB: idOf(d)})
	case d.Elsewhere() == nil:
		return d, nil
	case isMain && !main.sawSchemaOf(ctx, d):
		return nil, fmt.Errorf("%w: database '%s' has moved", base.ErrNotCommitted, d.Name())
	}
	if l.run.standIns == nil {
		l.run.standIns = map[string]*storage.Database{}
	}
	l.run.standIns[system.Fold(d.Name())] = d
	return d, l.memory.Hold(ctx, d.StandInBytes())
}

// sawSchemaOf reports whether the stand-in of a transaction's own database, which has moved, is known to have the schema of its snapshot.
// A listing then need not fail, which spares a dump tool that has not been recognised: it would ignore the error.
func (t *dbTxn) sawSchemaOf(ctx context.Context, standIn *storage.Database) bool {
	then, err := t.database.SchemaStamp(ctx, t.Txn)
	now, _ := standIn.SchemaStamp(ctx, nil) // which cannot fail
	return err == nil && then == now
}

// reachAndPrefetch returns a database or its stand-in, and may load its catalog's pages into the cache.
// It reads nothing of the session but its settings, so several goroutines may call it.
func (l *locator) reachAndPrefetch(ctx context.Context, entry system.Database, fetch bool) (*storage.Database, error) {
	d, err := l.engine.reach(ctx, entry)
	if err == nil && fetch {
		ctx, cancel := context.WithTimeout(ctx, l.vars.StoreTimeout)
		defer cancel()
		d.FetchCatalog(ctx) // only to save time: if it fails, so does the read that follows, with its own error
	}
	return d, err
}

// canonicalName checks the name of the database that is to be the current one. It does not open
// the database, so a connection that does nothing costs its owner nothing.
func (l *locator) canonicalName(ctx *sql.Context, name string) (string, error) {
	if privilege.IsStored(name) {
		return name, l.engine.catalog.Select(ctx, name)
	}
	return strings.ToLower(name), nil
}

// currentCollation returns the collation of the current database, without making it the transaction's main database.
func (l *locator) currentCollation(ctx *sql.Context) (sql.CollationID, error) {
	name := l.state.GetCurrentDatabase()
	if name == "" || !privilege.IsStored(name) {
		return catalog.DefaultCollation, nil
	}
	defer l.run.leave(l.run.frame)
	l.run.phase = findingCollation
	d, err := l.Open(ctx, name)
	if sql.ErrDatabaseNotFound.Is(err) {
		return catalog.DefaultCollation, nil
	} else if err != nil {
		return 0, err
	}
	return d.GetCollation(ctx), nil
}

// OpenPast implements planner.Databases.
func (l *locator) OpenPast(ctx *sql.Context, d *storage.Database, asOf any) (*storage.Database, *plan.Past, error) {
	then, at, err := d.AsOf(ctx, asOf)
	if err != nil {
		return nil, nil, err
	}
	return then, l.pastOf(d, at), nil
}

func (l *locator) pastOf(d *storage.Database, at base.Timestamp) *plan.Past {
	names := l.engine.system.Last().NamesLostAfter(d.ID(), at)
	if d.Manager().DB().IsInherited(at) {
		names = append(names, "") // it had no name in this cluster, so only a grant on *.* covered it
	}
	return &plan.Past{At: at, OtherNames: names}
}

// asOf returns a database as it was at a time. The past never changes, so reading it is no
// part of the transaction, which may go on to write what it has found there.
func (l *locator) asOf(ctx *sql.Context, d *storage.Database, at base.Timestamp) (*storage.Database, error) {
	if err := l.tx.needOwner(d, "AS OF"); err != nil {
		return nil, err
	}
	if err := l.tx.useRowsOf(d); err != nil {
		return nil, err
	}
	state, err := l.engine.system.Get(ctx)
	if err == nil && checkHolder(state, d, at) != nil { // a time that was in doubt may no longer be
		if state, err = l.engine.system.Refresh(ctx); err == nil {
			err = checkHolder(state, d, at)
		}
	}
	if err != nil {
		return nil, err
	}
	retention := state.Retention(d.ID(), l.engine.retention)
	if err := state.CheckRemembered(d.Name(), at); err != nil && d.Manager().DB().CheckWindow(at, retention) == nil {
		return nil, sqlerr.WrongArguments.New("AS OF cannot be used, but varve restore can: %v", err)
	}
	l.tracker.StallBegan() // the first read as of a time replays the log, which can take minutes
	defer l.tracker.StallEnded()
	if err := txn.WhileStoreAnswers(ctx, d.Manager().DB(), l.vars.StoreTimeout, d.Manager().DB().LoadInheritance); err != nil {
		return nil, err
	}
	reader, err := l.engine.snapshots.Open(ctx, past.Client{Account: l.process.Client.User, Evict: l.evict}, d, at, retention,
		txn.Options{StoreTimeout: l.vars.StoreTimeout, Stalls: l.waits, Failures: l.reads})
	if err != nil {
		return nil, err
	}
	l.tx.pastReads = append(l.tx.pastReads, reader)
	return reader.Database, nil
}

// evict makes the session stop reading a past moment. One that does not heed that may be waiting for its client.
func (l *locator) evict(why error, again bool) {
	if again {
		l.process.Kill()
	} else {
		l.process.Interrupt(why)
	}
}

// checkHolder refuses a time at which a database's name was another's. That one is
// not read in its place, because grants belong to names, and it may be another tenant's.
func checkHolder(state *system.State, d *storage.Database, at base.Timestamp) error {
	holder, err := state.Holder(d.Name(), at)
	if err != nil {
		return sqlerr.WrongArguments.New("AS OF cannot be used, but varve restore can: %v", err)
	}
	if holder.ID != d.ID() {
		return sqlerr.WrongArguments.New("At %v, '%s' was another database, %v, which only varve restore can read", at, d.Name(), holder.ID)
	}
	return nil
}

// Past implements storage.Session.
func (s *host) Past(ctx *sql.Context, d *storage.Database, at base.Timestamp) (*storage.Database, error) {
	return s.databases.asOf(ctx, d, at)
}
