package session

import (
	"cmp"
	"context"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"
	"github.com/dolthub/go-mysql-server/sql/types"
	"golang.org/x/sync/errgroup"

	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/describe"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/tenant/system"
)

// DescriptionHost implements describe.Session.
func (s *Session) DescriptionHost() describe.Host { return descriptionHost{s} }

// descriptionHost implements describe.Host.
type descriptionHost struct{ s *Session }

func (h descriptionHost) Grants() *mysql_db.MySQLDb { return h.s.engine.Grants() }
func (h descriptionHost) DatabaseNames() []string   { return h.s.engine.catalog.Names() }

func (h descriptionHost) Actor(ctx *sql.Context) (catalog.Account, sql.PrivilegeSet) {
	return h.s.access.Actor(), h.s.access.Privileges(ctx)
}

func (h descriptionHost) Confinement() (database string, inTrigger bool) {
	return h.s.access.ConfinedTo(), h.s.access.InTrigger()
}

func (h descriptionHost) ParseStored(text, sqlMode string) (*parse.Statement, error) {
	return h.s.engine.statements.Stored(text, sql.NewSqlModeFromString(sqlMode).ParserOptions())
}

// OpenToShow begins the snapshot of a read-only transaction, so that the tables which a dump lists are those that it reads.
func (h descriptionHost) OpenToShow(ctx *sql.Context, name string) (*storage.Database, error) {
	s := h.s
	d, err := s.open(ctx, name)
	if err == nil && s.tx.open && s.tx.readOnly && s.tx.main == nil && d.Elsewhere() == nil && system.SameName(name, s.GetCurrentDatabase()) {
		_, err = s.txnOn(d, true)
	}
	return d, err
}

// LookInto does the slow part side by side: taking a database over and fetching its catalog's
// pages, or asking its owner. The session's own transactions, which are for one goroutine, read it afterwards.
func (h descriptionHost) LookInto(ctx *sql.Context, names []string) ([]*storage.Database, error) {
	s, found := h.s, make([]*storage.Database, len(names))
	entries := map[int]system.Database{}
	for i, name := range names {
		found[i] = s.run.standIns[system.Fold(name)]
		if found[i] != nil {
			continue
		}
		entry, err := s.engine.catalog.Find(ctx, name)
		if err == nil {
			entries[i] = entry
		} else if !sql.ErrDatabaseNotFound.Is(err) {
			return nil, err
		}
	}
	group, shared := errgroup.WithContext(ctx)
	for i, entry := range entries {
		group.Go(func() (err error) {
			found[i], err = s.reachInTime(shared, entry, len(entries) > 1)
			return err
		})
	}
	err := group.Wait()
	for i := range entries {
		if err == nil {
			err = s.keepStandIn(ctx, found[i])
		}
	}
	return found, err
}

// reachInTime reads nothing of the session but its settings, so several goroutines may call it.
func (s *Session) reachInTime(ctx context.Context, entry system.Database, fetch bool) (*storage.Database, error) {
	d, err := s.engine.reach(ctx, entry)
	if err == nil && fetch {
		ctx, cancel := context.WithTimeout(ctx, s.vars.StoreTimeout)
		defer cancel()
		d.FetchCatalog(ctx) // only to save time: if it fails, so does the read that follows, with its own error
	}
	return d, err
}

var maintenanceColumns = sql.Schema{
	{Name: "Table", Type: types.Text}, {Name: "Op", Type: types.Text}, {Name: "Msg_type", Type: types.Text}, {Name: "Msg_text", Type: types.Text},
}

// maintain has nothing to do but find the tables: estimates come from the tree, and checkpoints keep that compact.
func (s *Session) maintain(ctx *sql.Context, req *request, ast *parse.Maintain, out *output) error {
	var rows []sql.Row
	for i := 0; i < len(ast.Tables) && !req.describe; i++ {
		database, name := cmp.Or(ast.Tables[i].Database, s.GetCurrentDatabase()), ast.Tables[i].Name
		if database == "" {
			return sqlerr.Code{Number: 1046, State: "3D000"}.New("No database selected")
		}
		err := s.access.Authorize(ctx, []plan.Privilege{
			{Type: sql.PrivilegeType_Select, Database: database, Table: name}, {Type: sql.PrivilegeType_Insert, Database: database, Table: name}})
		if err != nil {
			return err
		}
		d, err := s.open(ctx, database)
		if err != nil {
			return err
		}
		table, err := d.Table(ctx, name)
		if err != nil {
			return err
		}
		if full := database + "." + name; table != nil {
			rows = append(rows, sql.Row{full, ast.Operation, "status", "OK"})
		} else {
			rows = append(rows, sql.Row{full, ast.Operation, "Error", "Table '" + full + "' doesn't exist"}, sql.Row{full, ast.Operation, "status", "Operation failed"})
		}
	}
	return out.addAll(ctx, maintenanceColumns, rows)
}
