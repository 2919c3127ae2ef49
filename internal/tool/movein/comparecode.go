package movein

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/varvedb/varve/internal/sql/account"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/wording"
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

func codeFacts(o object, database string) (facts, error) {
	code, err := wording.Read(o.create, database, o.sqlMode, cmp.Or(o.databaseCollation, o.collation))
	normalized := func(text string) string { return o.lex(text).normalized() }
	return facts{
		"its text": normalized(code.Body), "the list of its parameters": normalized(code.Parameters), "its result": code.Result,
		"its heading": strconv.Quote(inThreeBytes(normalized(code.Heading))), "its turn": catalog.Fold("number " + o.turn + " on " + o.table),
		"its collation": o.collation, "its sql_mode": code.SQLMode, definer: code.Definer,
	}, err
}
