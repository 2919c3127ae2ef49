package tenant

import (
	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/storage"
)

// listed is a database in a listing. It is opened only if somebody looks
// inside, so SHOW DATABASES takes none over. Listings are only ever read: the
// methods that write exist because the interfaces have them.
type listed struct {
	open func(*sql.Context, string) (*storage.Database, error)
	name string
}

var _ interface {
	sql.ViewDatabase
	sql.TriggerDatabase
	sql.StoredProcedureDatabase
	sql.CollatedDatabase
} = listed{}

var errListing = sql.ErrUnsupportedFeature.New("writing through a listing of databases")

func inside[T any](ctx *sql.Context, l listed, read func(*storage.Database, *sql.Context) (T, error)) (none T, err error) {
	d, err := l.open(ctx, l.name)
	if sql.ErrDatabaseNotFound.Is(err) { // dropped since it was listed
		return none, nil
	} else if err != nil {
		return none, err
	}
	return read(d, ctx)
}

func lookUp[T any](ctx *sql.Context, l listed, name string, find func(*storage.Database, *sql.Context, string) (T, bool, error)) (T, bool, error) {
	var found bool
	value, err := inside(ctx, l, func(d *storage.Database, ctx *sql.Context) (value T, err error) {
		value, found, err = find(d, ctx, name)
		return value, err
	})
	return value, found, err
}

func (l listed) Name() string { return l.name }

func (l listed) GetTableNames(ctx *sql.Context) ([]string, error) {
	return inside(ctx, l, (*storage.Database).GetTableNames)
}

func (l listed) GetTableInsensitive(ctx *sql.Context, name string) (sql.Table, bool, error) {
	return lookUp(ctx, l, name, (*storage.Database).GetTableInsensitive)
}

func (l listed) AllViews(ctx *sql.Context) ([]sql.ViewDefinition, error) {
	return inside(ctx, l, (*storage.Database).AllViews)
}

func (l listed) GetViewDefinition(ctx *sql.Context, name string) (sql.ViewDefinition, bool, error) {
	return lookUp(ctx, l, name, (*storage.Database).GetViewDefinition)
}

func (l listed) GetTriggers(ctx *sql.Context) ([]sql.TriggerDefinition, error) {
	return inside(ctx, l, (*storage.Database).GetTriggers)
}

func (l listed) GetStoredProcedures(ctx *sql.Context) ([]sql.StoredProcedureDetails, error) {
	return inside(ctx, l, (*storage.Database).GetStoredProcedures)
}

func (l listed) GetStoredProcedure(ctx *sql.Context, name string) (sql.StoredProcedureDetails, bool, error) {
	return lookUp(ctx, l, name, (*storage.Database).GetStoredProcedure)
}

func (l listed) GetCollation(ctx *sql.Context) sql.CollationID {
	d, err := l.open(ctx, l.name)
	if err != nil {
		return catalog.DefaultCollation
	}
	return d.GetCollation(ctx)
}

func (listed) SetCollation(*sql.Context, sql.CollationID) error                   { return errListing }
func (listed) CreateView(*sql.Context, string, string, string) error              { return errListing }
func (listed) DropView(*sql.Context, string) error                                { return errListing }
func (listed) CreateTrigger(*sql.Context, sql.TriggerDefinition) error            { return errListing }
func (listed) DropTrigger(*sql.Context, string) error                             { return errListing }
func (listed) SaveStoredProcedure(*sql.Context, sql.StoredProcedureDetails) error { return errListing }
func (listed) DropStoredProcedure(*sql.Context, string) error                     { return errListing }
