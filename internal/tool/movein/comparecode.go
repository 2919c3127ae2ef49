package movein

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/account"
	"github.com/varvedb/varve/internal/sql/bind"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/parse"
)

// compareCode is for a view, a trigger or a routine. The source rewords a view, so Varve's is replaced unless it has the same text.
func (m *Move) compareCode(ctx context.Context, p *counterparts) (err error) {
	if p.theirs.sqlMode, err = m.target.spellMode(ctx, p.theirs.sqlMode); err != nil {
		return err
	}
	theirs, err := codeFacts(p.theirs, m.source.database)
	ours, ourErr := codeFacts(p.ours, m.target.database)
	if err = cmp.Or(err, ourErr); err != nil {
		p.difference = fmt.Sprintf("%v: %v", p.theirs, err)
		return nil
	}
	if theirs[definer] == account.Root { // whose place the importer's account may have taken
		ours[definer] = account.Root
	}
	if difference := ours.differenceFrom(theirs); difference != "" && p.theirs.kind == "VIEW" {
		p.correction = "CREATE OR REPLACE" + strings.TrimPrefix(p.theirs.create, "CREATE")
	} else if difference != "" {
		p.difference = fmt.Sprintf("%v: %s", p.theirs, difference)
	}
	return nil
}

// spellMode returns what Varve makes of a source's sql_mode.
func (t *target) spellMode(ctx context.Context, mode string) (string, error) {
	conn, err := t.pool.Conn(ctx)
	if err != nil {
		return "", err
	}
	defer conn.Close()
	if err = execute(ctx, conn, "SET sql_mode = "+quoted(mode)); err == nil {
		err = conn.QueryRowContext(ctx, "SELECT @@sql_mode").Scan(&mode)
	}
	return mode, err
}

const definer = "its definer"

// codeFacts edits the text as Varve does when it stores or shows it.
func codeFacts(o object, database string) (facts, error) {
	mode := sql.NewSqlModeFromString(o.sqlMode)
	ofVariables, err := catalog.ParseCollation(cmp.Or(o.databaseCollation, o.collation))
	if err != nil {
		return nil, err
	}
	st, err := parse.ParseOne(o.create, mode.ParserOptions())
	for _, edit := range []func() (string, error){
		func() (string, error) { return st.Unqualified(database) },
		func() (string, error) { return st.Normalize().Apply(st.Text), nil },
		func() (string, error) { return st.DeclaringCollation(ofVariables), nil },
	} {
		if err == nil {
			o.create, err = edit()
		}
		if err == nil {
			st, err = parse.ParseOne(o.create, mode.ParserOptions())
		}
	}
	if err != nil {
		return nil, err
	}
	normalized := func(text string) string { return o.lex(text).normalized() }
	parts := st.Parts()
	all := facts{"its text": normalized(parts.Body), "the list of its parameters": normalized(parts.Parameters), "its collation": o.collation, definer: st.Header().User}
	switch ddl := st.AST.(*sqlparser.DDL); {
	case ddl.ViewSpec != nil:
		all["its heading"] = strings.ToLower(fmt.Sprint(ddl.ViewSpec.Algorithm, ddl.ViewSpec.Security, ddl.ViewSpec.Columns, parts.CheckOption))
		return all, nil
	case ddl.TriggerSpec != nil:
		all["its turn"] = catalog.Fold(fmt.Sprintf("number %s %s %s on %s", o.turn, ddl.TriggerSpec.Time, ddl.TriggerSpec.Event, o.table))
	default:
		c := parse.CharacteristicsOf(ddl.ProcedureSpec.Characteristics)
		all["its heading"] = fmt.Sprintf("%q", inThreeBytes(normalized(c.Text())))
		if _, result := parse.Signature(ddl.ProcedureSpec); result != nil {
			var t sql.Type
			t, err = bind.DeclaredType(*result, ofVariables)
			all["its result"] = fmt.Sprint(t)
		}
	}
	all["its sql_mode"] = mode.String()
	return all, err
}
