package ddl

import (
	"cmp"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/storage"
)

func (r *runner) defineDatabase(ast *parse.DefineDatabase) {
	given, n := optionsOf(ast.Options), name{Database: ast.Name}
	given.refuseEncryption()
	byDefault := must(catalog.ParseCollation(must(r.ctx.GetSessionVariable(r.ctx, "collation_server")).(string)))
	checkOneCharset(ast.Options, byDefault)
	collation := given.collation(byDefault)
	if ast.Alter {
		n = r.qualify(n, sql.PrivilegeType_Alter)
		d := r.open(n)
		if given.namesCollation() {
			check(d.SetCollation(r.ctx, collation))
		}
		r.updateOldCode(d)
		return
	}
	if ast.Name != "" { // or else the host refuses it
		r.qualify(n, sql.PrivilegeType_Create)
	}
	if err := r.host.CreateDatabase(r.ctx, ast.Name); err != nil {
		r.failUnless(ast.IfNotExists && sql.ErrDatabaseExists.Is(err), err)
	} else if collation != catalog.DefaultCollation {
		check(r.open(n).SetCollation(r.ctx, collation))
	}
}

// updateOldCode brings what release 0.1.0 stored up to date. Only an administrator gives it a definer: the account
// that its text names, if there is one, and otherwise the administrator. Neither adds to what it could do.
func (r *runner) updateOldCode(d *storage.Database) {
	check(d.Unqualify(r.ctx, must(r.host.Sources(r.ctx))))
	if r.host.Authorize(r.ctx, catalog.Account{}, plan.Privilege{Type: sql.PrivilegeType_Super}) != nil {
		return
	}
	check(d.Adopt(r.ctx, func(named catalog.Account) catalog.Account {
		if own, exists := r.host.Account(named); !exists || named.User == "" {
			return own
		}
		return named
	}))
}

func (r *runner) dropDatabase(n name, ifExists bool) types.OkResult {
	if n.Database != "" { // which must not stand for the current one
		r.qualify(n, sql.PrivilegeType_Drop)
	}
	err := r.host.DropDatabase(r.ctx, n.Database)
	if sql.ErrDatabaseNotFound.Is(err) {
		r.failUnless(ifExists, errNoDatabaseToDrop.New("Can't drop database '%s'; database doesn't exist", n.Database))
		return types.NewOkResult(0)
	}
	check(err)
	return types.NewOkResult(1)
}

// options has the last value that a statement gives each option.
type options map[string]string

func optionsOf(clauses []parse.Clause) options {
	given := options{}
	for _, option := range only[*parse.OptionClause](clauses) {
		given[option.Name] = option.Value
	}
	return given
}

// checkOneCharset refuses a statement that names two character sets. DEFAULT names that of byDefault.
func checkOneCharset(clauses []parse.Clause, byDefault sql.CollationID) {
	var named []string
	for _, option := range only[*parse.OptionClause](clauses) {
		if option.Name == "charset" {
			named = append(named, options{option.Name: option.Value}.collation(byDefault).CharacterSet().Name())
		}
	}
	if named = slices.Compact(named); len(named) > 1 {
		fail(errTwoCharsets.New("Conflicting declarations: 'CHARACTER SET %s' and 'CHARACTER SET %s'", named[0], named[1]))
	}
}

// only returns the clauses of one type.
func only[T any](clauses []parse.Clause) (found []T) {
	for _, clause := range clauses {
		if c, ok := clause.(T); ok {
			found = append(found, c)
		}
	}
	return found
}

func (o options) has(option string) bool {
	_, ok := o[option]
	return ok
}

// word returns an option's value in lower case. DEFAULT is as good as none.
func (o options) word(option string) string {
	if value := strings.ToLower(o[option]); value != "default" {
		return value
	}
	return ""
}

func (o options) namesCollation() bool { return o.has("charset") || o.has("collate") }

func (o options) collation(otherwise sql.CollationID) sql.CollationID {
	return collationOf(o.word("charset"), o.word("collate"), otherwise)
}

func (o options) refuseEncryption() {
	if cmp.Or(o.word("encryption"), "n") != "n" {
		refuse("ENCRYPTION is not supported; have the object store encrypt its bucket")
	}
}

// collationOf resolves CHARACTER SET and COLLATE, either of which may be empty.
func collationOf(charsetName, collationName string, otherwise sql.CollationID) (collation sql.CollationID) {
	charset, err := sql.ParseCharacterSet(strings.ToLower(charsetName))
	switch {
	case err != nil:
		fail(errUnknownCharset.New("Unknown character set: '%.64s'", charsetName))
	case collationName != "":
		collation = must(sql.ParseCollation("", strings.ToLower(collationName), false))
		if charsetName != "" && collation.CharacterSet() != charset {
			fail(sql.ErrCollationInvalidForCharSet.New(collationName, charsetName))
		}
	case charsetName != "":
		collation = charset.DefaultCollation()
	default:
		return otherwise
	}
	check(expr.CheckCollation(collation))
	return collation
}
