package expr

import (
	"cmp"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/value"
)

var ofSession = Result{"text", func(d *draft) sql.Type {
	d.level = ofSystem
	return stringType(sql.Collation_utf8mb3_general_ci, 288)
}}

var informationFunctions = []*Function{
	fromLibrary("database schema", "", ofSession, ReadsSession),
	naming("user session_user system_user", Accounts.Origin),
	naming("current_user", Accounts.Definer),
	fromLibrary("connection_id", "", Returns(types.Uint64), ReadsSession),
	readingKept(fromLibrary("found_rows", "", toInt64, ReadsSession)),
	readingKept(fromLibrary("row_count", "", toInt64, ReadsSession)),
	{Name: "last_insert_id", Operands: "[i", Traits: ReadsSession, Result: builtBy("BIGINT UNSIGNED", func(b *Builder, args []Expr) (Expr, error) {
		return b.build([]*Function{getLastInsertID, setLastInsertID}[len(args)], args...)
	})},
	aboutType("charset", func(e Expr) value.Value { return value.Text(collationOf(e.Type()).CharacterSet().Name()) }),
	aboutType("collation", func(e Expr) value.Value { return value.Text(collationOf(e.Type()).Name()) }),
	aboutType("coercibility", func(e Expr) value.Value { return value.Int(levelOf(e).number()) }),
	aboutType("icu_version", func(Expr) value.Value { return value.Text("73.1") }),
	refused("load_file", sqlerr.NoFileAccess.New("Varve gives SQL no access to the server's files; use LOAD DATA LOCAL, or the client, instead")),
	refused("validate_password_strength json_schema_valid json_schema_validation_report json_storage_free json_storage_size", nil),
}

var (
	getLastInsertID = readingKept(fromLibrary("last_insert_id", "", Returns(types.Uint64), ReadsSession))
	setLastInsertID = notingInsertID(fromLibrary("last_insert_id", "i", Returns(types.Uint64), ReadsSession|Varies|ActsAsSession))
)

// Accounts is a session that knows more about whom it acts for than the library does.
type Accounts interface {
	// Definer returns the account whose privileges count in place of the session's own, if there is one.
	Definer() (user, host string, ok bool)
	// Origin returns the client's user name and the host that it connected from, if that is known.
	Origin() (user, host string, ok bool)
}

// naming returns a function that gives the name which a session reports, or else that of the session's account.
func naming(names string, report func(Accounts) (user, host string, ok bool)) *Function {
	f := fromLibrary(names, "", ofSession, ReadsSession)
	own := f.Eval
	f.Eval = func(a *Arguments) value.Value {
		if session, ok := a.Env.Ctx.Session.(Accounts); ok {
			if user, host, ok := report(session); ok {
				return value.Text(user + "@" + host)
			}
		}
		return own(a)
	}
	return f
}

// viewsDefiner stays a call, since a literal would yield more readily to another string's collation.
var viewsDefiner = &Function{Name: "current_user", Operands: "s", Result: ofSession, Traits: ReadsSession, Eval: func(a *Arguments) value.Value { return value.Text(a.Text(0)) }}

// AccountName returns what CURRENT_USER() stands for in a view that has an account's privileges.
func (b *Builder) AccountName(user, host string) (Expr, error) {
	return b.build(viewsDefiner, &Literal{value.Text(user + "@" + host), types.LongText})
}

func notingInsertID(f *Function) *Function {
	eval := f.Eval
	f.Traits |= TakesNull | MayBeNull
	f.Eval = func(a *Arguments) value.Value {
		a.Env.SetInsertID = true
		if !a.values[0].IsNull() {
			return eval(a)
		}
		a.Env.Ctx.GetLastQueryInfo().LastInsertId.Store(0)
		return value.Null
	}
	return f
}

// aboutType is a function whose result is known once its argument has been bound.
func aboutType(name string, describe func(Expr) value.Value) *Function {
	f := &Function{Name: name, Operands: "x", Traits: TakesNull, Result: builtBy("a constant", func(_ *Builder, args []Expr) (Expr, error) {
		v := describe(append(args, Null)[0])
		if text, ok := asString(v); ok {
			return stringLiteral(text, sql.Collation_utf8mb3_general_ci), nil
		}
		return &Literal{v, types.Int64}, nil
	})}
	if name == "icu_version" {
		f.Operands = ""
	}
	return f
}

// refused is for functions that MySQL has, so that nobody looks for a mistake in the name.
func refused(names string, err error) *Function {
	return &Function{Name: names, Operands: "[x*", Result: Result{"is refused", func(d *draft) sql.Type {
		d.err = cmp.Or(err, error(sqlerr.Unsupported.New("This function is not supported; compute it in the application")))
		return nil
	}}}
}
