// Package ddl runs the statements that define databases, tables, views, triggers, procedures and functions.
//
// A statement becomes an edit of catalog descriptions, which is checked as a whole by MySQL's rules
// and then handed to storage. CREATE TABLE is an ALTER TABLE of a table with nothing in it.
//
// Invariants:
//   - A statement's privileges are checked before anything that it names is looked up.
//   - It never writes to the syntax tree, which a prepared statement or a procedure uses again.
//   - Every expression that it stores has been bound, and its text means the same in any sql_mode.
//   - Whoever makes a view or a trigger holds every privilege that its body needs, and no
//     stored text names its own database, so a copy of the database reads its own tables.
//   - A clause that bears on safety, access or answers is honoured or refused.
package ddl

import (
	"cmp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/bind"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/procedure"
	"github.com/varvedb/varve/internal/sql/spelling"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/sql/temporary"
	"github.com/varvedb/varve/internal/tenant/system"
)

// Host is the session that runs a statement.
type Host interface {
	// Authorize fails unless the session's account has some privileges, and so has also if it is not zero.
	// One with a database and no table is on the whole database, and one to execute has a procedure for its table.
	Authorize(ctx *sql.Context, also catalog.Account, needed ...plan.Privilege) error
	// Account returns the session's account, and whether another exists.
	Account(other catalog.Account) (own catalog.Account, exists bool)
	// MadeIn returns the name to which a definer's grants belong, for code that is made in a database now. It is empty if that is not known.
	MadeIn(ctx *sql.Context, database string, definer catalog.Account) string

	// Open returns the database that the statement changes, and Look one whose schema it only reads.
	Open(ctx *sql.Context, name string) (*storage.Database, error)
	Look(ctx *sql.Context, name string) (*storage.Database, error)
	// Enter is Open for a statement that changes only temporary tables.
	Enter(ctx *sql.Context, name string) (*storage.Database, error)
	// Temporary returns the session's temporary tables. No rollback undoes SetTemporary.
	Temporary() *temporary.Tables
	SetTemporary(ctx *sql.Context, to *temporary.Tables) error
	// Sources finds the databases that one may be a copy of, whoever may see them.
	Sources(ctx *sql.Context) (storage.Sources, error)
	CreateDatabase(ctx *sql.Context, name string) error
	DropDatabase(ctx *sql.Context, name string) error
	// RevokeRoutine removes every grant on a procedure or a function. No rollback undoes it, but it can be repeated.
	RevokeRoutine(ctx *sql.Context, database string, of parse.Object, name string) error

	// Bind binds a statement, and leaves its privileges unchecked. With options.Confined, the statement is part of stored code.
	Bind(ctx *sql.Context, ast sqlparser.Statement, options bind.Options, in procedure.Variables) (*plan.Statement, error)
	// Catalog finds what stored code names. With presentOnly it ignores AS OF.
	Catalog(presentOnly bool) bind.Catalog
	// Insert runs an INSERT that has the placeholders and variables of the running statement.
	Insert(ctx *sql.Context, ast *sqlparser.Insert) (types.OkResult, error)
	// WorkBytes returns the size of the node's working memory.
	WorkBytes() int64
}

// runner runs one statement. Like the binder's, its methods fail by panicking with a failure,
// since nearly every line checks something.
type runner struct {
	ctx  *sql.Context
	host Host
	st   *parse.Statement

	opened    *storage.Database // the one that it changes, once that is known
	feedText  string            // what a replica is to run
	announced bool
}

func fail(err error) { sqlerr.Abort(err) }

func check(err error) {
	if err != nil {
		fail(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

func refuse(format string, args ...any) { fail(sqlerr.Unsupported.New(format, args...)) }

// Run runs a statement of the kind parse.Define, other than TRUNCATE, in the session's transaction.
func Run(ctx *sql.Context, host Host, st *parse.Statement) (result types.OkResult, err error) {
	defer func() { err = spelling.Remember(ctx, err) }()
	defer sqlerr.Catch(&err)
	r := &runner{ctx: ctx, host: host, st: st, feedText: st.ForReplica(parse.Edits{})}
	result = r.run()
	r.announce(r.feedText)
	return result, nil
}

func (r *runner) run() (result types.OkResult) {
	switch ast := r.st.AST.(type) {
	case *parse.DefineDatabase:
		r.defineDatabase(ast)
		return types.NewOkResult(1)
	case *parse.CreateTable:
		return r.createTable(ast)
	case *parse.AlterTable:
		return r.alterTable(ast)
	case *parse.Import:
		return r.importStep(ast)
	case *parse.ApplyImport:
		r.applyImport(ast)
	case *parse.RenameTables:
		r.renameTables(ast)
	case *parse.AlterRoutine:
		r.alterRoutine(ast)
	case *parse.Drop:
		return r.drop(ast)
	case *sqlparser.DDL:
		r.createStoredCode(ast)
	default:
		refuse("This statement is not supported: %.80s", r.st.Text)
	}
	return result
}

// name is an ObjectName that has its database.
type name = parse.ObjectName

// qualify completes a name, and checks privileges on what it names.
func (r *runner) qualify(n name, privileges ...sql.PrivilegeType) name {
	if n.Database = cmp.Or(n.Database, r.ctx.GetCurrentDatabase()); n.Database == "" {
		fail(sql.ErrNoDatabaseSelected.New())
	}
	for _, p := range privileges {
		check(r.host.Authorize(r.ctx, catalog.Account{}, plan.Privilege{Type: p, Database: n.Database, Table: n.Name}))
	}
	return n
}

// authorizeMention checks a privilege on a table that the statement may spell as it likes.
func (r *runner) authorizeMention(d *storage.Database, named string, p sql.PrivilegeType) {
	check(spelling.Authorize(r.ctx, d, named, func(table string) error {
		return r.host.Authorize(r.ctx, catalog.Account{}, plan.Privilege{Type: p, Database: d.Name(), Table: table})
	}))
}

// open returns the database that the statement changes, which it must spell as it is stored.
func (r *runner) open(n name) *storage.Database { return must(r.tryOpen(n)) }

func (r *runner) tryOpen(n name) (*storage.Database, error) {
	d, err := r.host.Open(r.ctx, n.Database)
	if err != nil {
		return nil, err
	}
	check(d.RefuseWhileMovingIn(r.ctx))
	r.opened = d
	r.refuseUnrepeatable()
	return d, system.CheckSpelling(n.Database, d.Name())
}

// entry returns what has a name that the statement defines, which it must spell as it is stored.
func (r *runner) entry(d *storage.Database, named string) catalog.Entry {
	e := must(d.Entry(r.ctx, named))
	if err := spelling.Check(named, e.Name()); err != nil && !slices.Contains(storage.SpellingsOf(e), named) {
		fail(err)
	}
	return e
}

// table returns a table that the statement changes, which must exist.
func (r *runner) table(d *storage.Database, named string) *storage.Table {
	r.entry(d, named)
	return r.mentioned(d, named)
}

// mentioned returns a table that must exist, however it is spelled.
func (r *runner) mentioned(d *storage.Database, named string) *storage.Table {
	t := must(d.Table(r.ctx, named))
	if t == nil && must(d.View(r.ctx, named)) != nil {
		fail(errWrongObject.New("'%s.%s' is not BASE TABLE", d.Name(), named))
	} else if t == nil {
		fail(errNoTable.New("Table '%s.%s' doesn't exist", d.Name(), named))
	}
	return t
}

// isTaken reports whether a table or a view has a name.
func (r *runner) isTaken(d *storage.Database, named string) bool {
	return r.entry(d, named).Name() != ""
}

// failUnless turns an error into a note if the statement said IF EXISTS or IF NOT EXISTS, and otherwise fails with it.
func (r *runner) failUnless(tolerated bool, err error) {
	if !tolerated {
		fail(err)
	}
	coded := sqlerr.Translate(err)
	r.ctx.Session.Warn(&sql.Warning{Level: "Note", Code: coded.Num, Message: coded.Message})
}

// checkName refuses a name that MySQL would.
func checkName(wrong sqlerr.Code, of parse.Object, named string) {
	const maxRunes = 64
	if utf8.RuneCountInString(named) > maxRunes {
		fail(errLongName.New("Identifier name '%.100s' is too long", named))
	} else if named == "" || strings.HasSuffix(named, " ") || strings.ContainsRune(named, 0) || !utf8.ValidString(named) {
		fail(wrong.New("Incorrect %s name '%s'", of, named))
	} else if of == parse.TableObject && strings.HasPrefix(named, "@") { // no query could name it
		fail(sqlerr.Unsupported.New("A name that begins with @ is not supported"))
	}
}

// checkText refuses text that a description, being JSON, could not keep as it is.
func checkText(text string) string {
	if !utf8.ValidString(text) {
		fail(errInvalidText.New("Invalid utf8mb4 character string: '%.64X'; write such bytes in hexadecimal", text))
	}
	return text
}

func quoteName(named string) string { return "`" + strings.ReplaceAll(named, "`", "``") + "`" }
