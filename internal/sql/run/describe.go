package run

import (
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/contain"
	"github.com/varvedb/varve/internal/sql/account"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/describe"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/planner"
	"github.com/varvedb/varve/internal/sql/rerun"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/tenant/activity"
	"github.com/varvedb/varve/internal/tenant/system"
)

// descriptionHost implements describe.Host, for SHOW and information_schema.
type descriptionHost struct {
	*core
	tx        *txnManager
	databases *locator
	tls       *tls.ConnectionState

	parser *planner.Parser
}

func (h *descriptionHost) Grants() *account.Tables { return h.engine.grants }

// DatabaseNames implements describe.Host. A database that has been dropped stays listed if the statement has its stand-in.
func (h *descriptionHost) DatabaseNames(ctx *sql.Context, wanted []string) (names []string, _ error) {
	named, err := h.engine.catalog.Names(ctx, wanted)
	if err != nil {
		return nil, err
	} else if h.run.named == nil {
		h.run.named = named
	}
	// A transaction that has used no rows has only a stamp of its current database. Starting over would keep that, so this ends it.
	current := system.Fold(ctx.GetCurrentDatabase())
	if _, read := h.tx.schemas[current]; read && holderOf(named, current).Name == "" {
		return nil, fmt.Errorf("%w: database '%s' has been dropped or renamed", base.ErrNotCommitted, ctx.GetCurrentDatabase())
	}
	for key := range h.run.unopened {
		if first := holderOf(h.run.named, key); first.ID != holderOf(named, key).ID && first.Name != "" && h.run.standIns[key] == nil {
			return nil, h.outdated(first.Name)
		}
	}
	for _, entry := range named.Among(wanted) {
		names = append(names, entry.Name)
	}
	for key, d := range h.run.standIns {
		if _, ok := named.Lookup(key); !ok {
			names = append(names, d.Name())
		}
	}
	return names, h.checkReads(nil)
}

// DumpTool implements describe.Host.
func (h *descriptionHost) DumpTool() describe.DumpTool { return h.dumpTool }

// NoteUnopened implements describe.Host.
func (h *descriptionHost) NoteUnopened(names []string) {
	if h.run.unopened == nil {
		h.run.unopened = map[string]bool{}
	}
	for _, name := range names {
		h.run.unopened[system.Fold(name)] = true
	}
}

// checkReads fails a scan that has looked for some databases, if a rename would make it leave one out or show one
// twice. It also does if the name of a database that has been read on this node no longer leads to that snapshot.
func (h *descriptionHost) checkReads(sought []string) error {
	named := h.engine.catalog.Named()
	for _, name := range sought {
		key := system.Fold(name)
		if first := holderOf(h.run.named, key); first.Name != "" && isRenamed(named, key, first.ID) {
			return h.outdated(name)
		}
	}
	for key, d := range h.run.standIns {
		if isRenamed(named, key, d.Elsewhere().DB) {
			return h.outdated(d.Name())
		}
	}
	for _, t := range append([]*dbTxn{h.tx.main}, h.tx.auxiliary...) {
		if t == nil {
			continue
		}
		key, db := system.Fold(t.database.Name()), t.database
		if db.OnReplica() && h.run.request.OnReplica { // the listings come from the owner, and must be of the same snapshot
			return h.tx.needOwner(db, "information_schema")
		}
		if err := db.Err(); (err != nil || db.OnReplica()) && t == h.tx.main && holderOf(named, key).ID == db.ID() {
			continue // it is only elsewhere, and keepStandIn checks its schema
		} else if err != nil {
			return err
		} else if holderOf(named, key).ID != db.ID() || h.run.standIns[key] != nil { // it is about to close
			return h.outdated(t.database.Name())
		}
	}
	return nil
}

// isRenamed reports whether a database has another name than the folded one that it had.
func isRenamed(named *system.State, key string, id base.DatabaseID) bool {
	entry, ok := named.Named(id)
	return ok && !system.SameName(entry.Name, key)
}

// holderOf returns the zero Database if none has the name, or if the state is nil.
func holderOf(state *system.State, name string) (d system.Database) {
	if state != nil {
		d, _ = state.Lookup(name)
	}
	return d
}

// outdated returns an error at which the statement starts over, if it can.
func (h *descriptionHost) outdated(name string) error {
	h.run.Add(rerun.Outdated)
	return fmt.Errorf("%w: database '%s' has been moved, dropped, renamed or replaced", base.ErrNotCommitted, name)
}

// OpenPast implements describe.Host.
func (h *descriptionHost) OpenPast(ctx *sql.Context, d *storage.Database, asOf any, table string) (*storage.Database, error) {
	then, moment, err := h.databases.OpenPast(ctx, d, asOf)
	if err != nil {
		return nil, err
	}
	return then, h.access.AuthorizeMention(ctx, then, plan.Privilege{Database: d.Name(), Table: table, Past: moment}, sql.PrivilegeType_Select)
}

// Databases implements describe.Host.
func (h *descriptionHost) Databases() []system.Database {
	return h.engine.system.Last().Databases()
}

func (h *descriptionHost) Actor(ctx *sql.Context) (catalog.Account, account.Held) {
	return h.access.Actor(), h.access.Privileges(ctx)
}

func (h *descriptionHost) Confinement() (database string, inTrigger bool) {
	return h.access.ConfinedTo(), h.access.InTrigger()
}

func (h *descriptionHost) ParseStored(text, sqlMode string) (*parse.Statement, error) {
	return h.parser.Describe(text, sqlMode)
}

func (h *descriptionHost) ReleaseStored() { h.parser.ReleaseDescribed() }

// OpenToShow begins the snapshot of a read-only transaction, so that the tables which a dump lists are those that it reads.
func (h *descriptionHost) OpenToShow(ctx *sql.Context, name string) (*storage.Database, error) {
	d, err := h.databases.Open(ctx, name)
	if err == nil && d.OnReplica() { // which lacks the counters
		return h.databases.look(ctx, name)
	}
	if err == nil && h.tx.mode().Open() && h.tx.mode().OnSnapshot() && h.tx.main == nil && d.Elsewhere() == nil && system.SameName(name, h.state.GetCurrentDatabase()) {
		_, err = h.tx.on(d, true)
	}
	return d, err
}

// LookInto does the slow part side by side: taking a database over and fetching its catalog's
// pages, or asking its owner. The session's own transactions, which are for one goroutine, read it afterwards.
func (h *descriptionHost) LookInto(ctx *sql.Context, names []string) ([]*storage.Database, error) {
	const maxTries = 10
	for tries := 1; ; tries++ {
		// A drop or a move cancels an opening. The next try leaves that database out, or follows it.
		found, err := h.lookOnce(ctx, names)
		if err == nil {
			return found, h.checkReads(names)
		} else if !errors.Is(err, base.ErrClosed) || tries == maxTries {
			return found, err
		}
	}
}

func (h *descriptionHost) lookOnce(ctx *sql.Context, names []string) ([]*storage.Database, error) {
	found := make([]*storage.Database, len(names))
	entries := map[int]system.Database{}
	for i, name := range names {
		found[i] = h.run.standIns[system.Fold(name)]
		if found[i] != nil {
			continue
		}
		entry, err := h.engine.catalog.Find(ctx, name)
		if err == nil {
			entries[i] = entry
		} else if !sql.ErrDatabaseNotFound.Is(err) {
			return nil, err
		}
	}
	group, shared := contain.WithContext(ctx)
	for i, entry := range entries {
		group.Go(func() (err error) {
			found[i], err = h.databases.reachAndPrefetch(shared, entry, len(entries) > 1)
			return err
		})
	}
	err := group.Wait()
	for i := range entries {
		if err == nil {
			found[i], err = h.detach(ctx, found[i])
		}
		if err == nil {
			found[i], err = h.databases.keepStandIn(ctx, found[i])
		}
		if err == nil && system.SameName(names[i], h.state.GetCurrentDatabase()) { // a statement can read the past of only one
			found[i], err = h.databases.atMoment(ctx, found[i])
		}
	}
	return found, err
}

// detach gives a transaction a stand-in for another database on this node, as it would get for one elsewhere.
// Its statement could not start over if that were dropped or moved.
func (h *descriptionHost) detach(ctx *sql.Context, d *storage.Database) (*storage.Database, error) {
	isOf := func(t *dbTxn) bool { return t.database.ID() == idOf(d) }
	isInUse := h.tx.main == nil || isOf(h.tx.main) || slices.ContainsFunc(h.tx.auxiliary, isOf) || system.SameName(d.Name(), h.state.GetCurrentDatabase())
	if isInUse || !h.tx.mode().Open() || d.Elsewhere() != nil || h.memory.Charged() > h.memory.SpareBytes() {
		return d, nil
	}
	outline, err := d.Outline(ctx, nil)
	return storage.NewStandIn(d.Name(), outline, &base.Elsewhere{DB: d.ID()}), err
}

// Activity implements describe.Host. A statement that reads a table twice, as a join does, asks the cluster once.
func (h *descriptionHost) Activity(ctx *sql.Context, request activity.Request) (activity.Report, error) {
	if report, ok := h.run.activity[request.Topics]; ok {
		return report, nil
	}
	report, err := h.engine.activity.read(ctx, request, h.waits)
	if err != nil {
		return report, err
	}
	if len(report.Missing) > 0 {
		ctx.Warn(sqlerr.Failed.Number, "These nodes did not answer, so their figures are left out: %s", strings.Join(report.Missing, ", "))
	}
	if h.run.activity == nil {
		h.run.activity = map[activity.Topic]activity.Report{}
	}
	h.run.activity[request.Topics] = report
	return report, h.memory.Hold(ctx, report.Bytes())
}

// Status implements describe.Host. As in MySQL, a session's own includes the variables that only the node has.
func (h *descriptionHost) Status(global bool) map[string]string {
	all := map[string]string{}
	for name, n := range h.engine.Status() {
		all[name] = fmt.Sprint(n)
	}
	if global {
		return all
	}
	for name, n := range h.process.Counters.Status() {
		all[name] = fmt.Sprint(n)
	}
	if state := h.tls; state != nil {
		all["Ssl_cipher"] = tls.CipherSuiteName(state.CipherSuite)
		all["Ssl_version"] = strings.Replace(tls.VersionName(state.Version), "TLS ", "TLSv", 1)
	}
	return all
}

// DescriptionHost implements describe.Session.
func (s *host) DescriptionHost() describe.Host { return s.descriptions }
