// Package tenant finds a database by its name, and creates and drops databases. It works from this node's
// cached copy of the system database, which has the names and the accounts.
//
// Invariants:
//   - After Sync, that copy is less than system.MaxAge old.
//   - A database is not opened for a session that has no privilege on it.
//   - A database's objects exist before its name does.
package tenant

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"unicode"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/sql/account"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/tenant/system"
	"github.com/varvedb/varve/internal/txn"
)

// maxDroppedOfAName bounds the tombstones, which every node keeps in memory, that a tenant
// can leave by dropping and creating its database. A test suite that does so stays far below it.
const maxDroppedOfAName = 10_000

// Host opens databases on this node.
type Host interface {
	// Create makes an empty database in the store.
	Create(context.Context, base.DatabaseID) error
	// Open returns the same Manager until its database stops, or a *base.Elsewhere.
	Open(context.Context, base.DatabaseID) (*txn.Manager, error)
	// Release closes a database that is no longer wanted.
	Release(base.DatabaseID)
	// Held lists the databases that are open, opening or closing.
	Held() []base.DatabaseID
}

// Session is what the catalog needs of the session in a sql.Context.
type Session interface {
	Principal() *account.Principal
}

// Catalog is this node's view of the names and accounts in the system database.
type Catalog struct {
	host   Host
	system *system.Cache
	grants *account.Tables

	state atomic.Pointer[system.State] // what grants holds; stored under mu
	open  sync.Map                     // system.Database to *storage.Database; changed under mu

	mu       sync.Mutex
	closed   context.Context
	close    context.CancelFunc
	watchers sync.WaitGroup
}

// NewCatalog returns a catalog that keeps grants equal to the stored accounts.
// Until the first Sync it knows no database and lets nobody in.
func NewCatalog(host Host, cache *system.Cache, grants *account.Tables) *Catalog {
	cache.ReadGrantsWith(account.GrantedOtherwise)
	c := &Catalog{host: host, system: cache, grants: grants}
	c.closed, c.close = context.WithCancel(context.Background())
	c.state.Store(&system.State{})
	return c
}

// Sync makes names and accounts less than system.MaxAge old, or fails.
func (c *Catalog) Sync(ctx context.Context) error {
	state, err := c.system.Get(ctx)
	if err != nil || state.Version <= c.Version() {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	old := c.state.Load()
	if state.Version <= old.Version {
		return nil
	}
	if state.Accounts.Version != old.Accounts.Version {
		c.grants.Load(state.Accounts)
	}
	c.state.Store(state)
	for _, id := range c.host.Held() {
		if was, named := old.Named(id); named {
			if now, _ := state.Lookup(was.Name); now != was {
				c.host.Release(id)
			}
		}
	}
	return nil
}

// SyncWitnessed is Sync for a request that arrives now, and holds even if this machine has been frozen.
func (c *Catalog) SyncWitnessed(ctx context.Context) error {
	if err := c.system.AwaitWitness(ctx, c.system.Witnesses().Arrival()); err != nil {
		return err
	}
	return c.Sync(ctx)
}

// SyncForStream is SyncWitnessed for the next piece of a stream of commits. A node that is alone does not wait for the store:
// whoever began one of its own commits after a freeze has waited already. That does not hold for those that it relays.
func (c *Catalog) SyncForStream(ctx context.Context, relayed bool) error {
	if !relayed && c.system.Witnesses().Alone() {
		return c.Sync(ctx)
	}
	return c.SyncWitnessed(ctx)
}

// Version changes whenever a name or an account does.
func (c *Catalog) Version() system.Version { return c.state.Load().Version }

// Accounts returns those of the last Sync.
func (c *Catalog) Accounts() system.Accounts { return c.state.Load().Accounts }

// WasCalled reports whether a database, or one that it is a copy of, is known to have or to have had a name.
func (c *Catalog) WasCalled(d *storage.Database, name string) bool {
	state, db := c.state.Load(), d.Manager().Source()
	return slices.ContainsFunc(append(db.Ancestors(), db.ID()), func(id base.DatabaseID) bool { return state.WasCalled(id, name) })
}

// Open returns the database with this name, if the session may see it.
func (c *Catalog) Open(ctx *sql.Context, name string) (*storage.Database, error) {
	entry, err := c.Find(ctx, name)
	if err != nil {
		return nil, err
	}
	return c.OpenEntry(ctx, entry)
}

// OpenEntry returns a database, whoever may see it.
func (c *Catalog) OpenEntry(ctx context.Context, entry system.Database) (*storage.Database, error) {
	if d := c.Serving(entry); d != nil {
		return d, nil
	}
	manager, err := c.host.Open(ctx, entry.ID)
	if err != nil {
		return nil, err
	}
	return c.adopt(entry, manager)
}

// Clean has a database remove what storage.HasLeftovers finds, in the background. It does nothing to one that has no name.
func (c *Catalog) Clean(ctx context.Context, id base.DatabaseID) error {
	if err := c.Sync(ctx); err != nil {
		return err
	}
	entry, named := c.state.Load().Named(id)
	if !named {
		return nil
	}
	d, err := c.OpenEntry(ctx, entry)
	if err != nil {
		return err
	}
	return d.Clean()
}

// OpenSystem returns the system database, or a *base.Elsewhere.
func (c *Catalog) OpenSystem(ctx context.Context) (*txn.Manager, error) {
	return c.host.Open(ctx, base.SystemDatabase)
}

// overAllData are the global privileges that open every database. To go-mysql-server
// any will do: a monitor's PROCESS, or the CREATE VIEW that it lends while it reads a view.
var overAllData = []sql.PrivilegeType{
	sql.PrivilegeType_Super, sql.PrivilegeType_Select, sql.PrivilegeType_Insert, sql.PrivilegeType_Update,
	sql.PrivilegeType_Delete, sql.PrivilegeType_Create, sql.PrivilegeType_Drop, sql.PrivilegeType_Alter,
	sql.PrivilegeType_Index, sql.PrivilegeType_Trigger, sql.PrivilegeType_Execute,
	sql.PrivilegeType_CreateRoutine, sql.PrivilegeType_AlterRoutine,
}

// OpensAll reports whether some privileges let a session use every database.
func OpensAll(privileges mysql_db.PrivilegeSet) bool {
	return slices.ContainsFunc(overAllData, func(p sql.PrivilegeType) bool { return privileges.Has(p) })
}

// Find hides a database from a session that has no privilege on it. go-mysql-server
// would refuse it too, but only after it had been opened.
func (c *Catalog) Find(ctx *sql.Context, name string) (system.Database, error) {
	privileges := ctx.Session.(Session).Principal().Privileges()
	if name == "" || !OpensAll(privileges) && !privileges.Database(name).HasPrivileges() {
		return system.Database{}, sql.ErrDatabaseNotFound.New(name)
	}
	if entry, ok := c.state.Load().Lookup(name); ok {
		return entry, nil
	}
	// Another node may have created it a moment ago.
	state, err := c.system.Refresh(ctx)
	if err != nil {
		return system.Database{}, err
	}
	entry, ok := state.Lookup(name)
	if !ok {
		return entry, sql.ErrDatabaseNotFound.New(name)
	}
	return entry, c.Sync(ctx)
}

// Confirm returns a base.ErrNotCommitted unless a database still has its name. It
// stays open after it has lost that, until Sync has been called and it has closed.
func (c *Catalog) Confirm(ctx context.Context, d *storage.Database) error {
	if err := c.Sync(ctx); err != nil {
		return fmt.Errorf("%w: %v", base.ErrNotCommitted, err)
	}
	if entry, ok := c.state.Load().Lookup(d.Name()); !ok || entry.ID != d.Manager().Source().ID() {
		return fmt.Errorf("%w: database '%s' has been dropped, renamed or replaced", base.ErrNotCommitted, d.Name())
	}
	return nil
}

// Serving is OpenEntry for a database that is open here, and otherwise returns nil. It never waits.
func (c *Catalog) Serving(entry system.Database) *storage.Database {
	if d, ok := c.open.Load(entry); ok && d.(*storage.Database).Manager().DB().Err() == nil {
		return d.(*storage.Database)
	}
	return nil
}

// Opened returns the databases that this node is serving. It never waits.
func (c *Catalog) Opened() (all []*storage.Database) {
	for _, d := range c.open.Range {
		all = append(all, d.(*storage.Database))
	}
	return all
}

// adopt returns the one storage.Database over manager, which lasts until its database stops.
func (c *Catalog) adopt(entry system.Database, manager *txn.Manager) (*storage.Database, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if d := c.Serving(entry); d != nil {
		return d, nil
	}
	if c.closed.Err() != nil {
		return nil, base.ErrClosed
	}
	d := storage.NewDatabase(entry.Name, manager, func(ctx context.Context) (bool, error) {
		state, err := c.system.Get(ctx)
		return err == nil && (state.Cluster.ReadOnly || state.Settings(entry.ID).ReadOnly), err
	})
	c.open.Store(entry, d)
	c.watchers.Go(func() {
		base.Detach()
		select {
		case <-manager.DB().Done():
		case <-c.closed.Done():
		}
		c.open.CompareAndDelete(entry, d)
		d.Close()
	})
	return d, nil
}

// HasDatabase reports whether a name is taken.
func (c *Catalog) HasDatabase(ctx *sql.Context, name string) bool {
	_, err := c.Find(ctx, name)
	return err == nil
}

// Named returns the state of the last Sync.
func (c *Catalog) Named() *system.State { return c.state.Load() }

// Names is like Named, and has databases whoever may see them. It has all that were created before the call or,
// if wanted is not nil, all of those that it names. This node hears of a lost name before anybody is told of
// the loss, but may not have heard of a new one. So it asks, unless it knows every name that is wanted.
func (c *Catalog) Names(ctx context.Context, wanted []string) (*system.State, error) {
	unknown := func(name string) bool {
		_, known := c.state.Load().Lookup(name)
		return !known && !system.SameName(name, system.Name) && !system.SameName(name, sql.InformationSchemaDatabaseName)
	}
	if wanted == nil || slices.ContainsFunc(wanted, unknown) {
		if _, err := c.system.Refresh(ctx); err != nil {
			return nil, err
		}
		if err := c.Sync(ctx); err != nil {
			return nil, err
		}
	}
	return c.Named(), nil
}

// Create makes an empty database. Its objects exist before its name does, so a
// crash in between leaves only one small manifest that nothing points to.
func (c *Catalog) Create(ctx context.Context, name string) error {
	if err := CheckName(name); err != nil {
		return err
	}
	entry := system.Database{Name: name, ID: base.NewDatabaseID()}
	create := sync.OnceValue(func() error {
		ctx, cancel := context.WithTimeout(ctx, system.StoreTimeout(ctx))
		defer cancel()
		return c.host.Create(ctx, entry.ID)
	})
	return c.update(ctx, func(state *system.State) (system.Change, error) {
		if err := c.system.CheckName(state, name); err != nil {
			return system.Change{}, err
		} else if state.Taken(name) {
			return system.Change{}, sql.ErrDatabaseExists.New(name)
		}
		if len(state.DroppedAs(name)) >= maxDroppedOfAName {
			return system.Change{}, sqlerr.OutOfResources.New("%d dropped databases called '%s' can still be restored. Use another name, or wait until their retention ends", maxDroppedOfAName, name)
		}
		return system.Change{Link: []system.Database{entry}}, create()
	})
}

// Drop frees a database's name, and leaves a tombstone. No object is deleted.
func (c *Catalog) Drop(ctx context.Context, name string) error {
	err := c.update(ctx, func(state *system.State) (system.Change, error) {
		entry, ok := state.Lookup(name)
		if !ok {
			return system.Change{}, sql.ErrDatabaseNotFound.New(name)
		} else if err := system.CheckSpelling(name, entry.Name); err != nil {
			return system.Change{}, err
		}
		dead := system.Dropping(entry, c.system.Now())
		return system.Change{Unlink: []system.Database{entry}, Bury: []system.Tombstone{dead}}, nil
	})
	if sql.ErrDatabaseNotFound.Is(err) { // this may be a retry, which promises as much as the first try
		return cmp.Or(c.system.AwaitDrops(ctx, name), err)
	}
	return err
}

func (c *Catalog) update(ctx context.Context, decide func(*system.State) (system.Change, error)) error {
	err := c.system.Update(ctx, decide)
	c.Sync(ctx) // the change stands even if this fails, and the next statement tries again
	return err
}

// CheckName refuses what MySQL does, and '/', at which go-mysql-server cuts a
// name short when it checks privileges.
func CheckName(name string) error {
	const maxRunes = 64
	switch system.Fold(name) {
	case system.Name, sql.InformationSchemaDatabaseName:
		return sql.ErrDatabaseExists.New(name)
	}
	if name == "" || !utf8.ValidString(name) || utf8.RuneCountInString(name) > maxRunes ||
		strings.HasSuffix(name, " ") || strings.Contains(name, "/") || strings.ContainsFunc(name, unicode.IsControl) {
		return sqlerr.BadDatabaseName.New("Incorrect database name '%.100s'", name)
	}
	return nil
}

// Close stops the background work of every open database.
func (c *Catalog) Close() {
	c.mu.Lock()
	c.close()
	c.mu.Unlock()
	c.watchers.Wait()
}
