package expr

import (
	"testing"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/value"
)

type versionedSession struct {
	sql.Session
	upgraded bool
}

func (s versionedSession) IsUpgraded() bool { return s.upgraded }

func TestADocumentHasATimestampOnlyOnceEveryNodeCanReadOne(t *testing.T) {
	for _, c := range []struct {
		upgraded bool
		rules    Rules
		want     string
	}{
		{true, QueryRules, "TIMESTAMP"}, {false, QueryRules, "DATETIME"},
		{true, OldTableRules, "TIMESTAMP"}, {false, OldTableRules, "TIMESTAMP"}, {true, TableRules, "TIMESTAMP"},
	} {
		ctx, session := newContext()
		ctx.Session = versionedSession{session, c.upgraded}
		b := &Builder{Ctx: ctx}
		doc := b.Convert(&Literal{Value: value.Time(time.Unix(1e9, 0).UTC()), T: types.Timestamp}, types.JSON)
		if got := must(must(b.Call("json_type", doc)).Eval(&Env{Ctx: ctx, Rules: c.rules})); got.Text() != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}
