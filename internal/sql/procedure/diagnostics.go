package procedure

import (
	"cmp"
	"strconv"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/value"
)

// area is a diagnostics area: what a statement has left.
type area struct {
	conditions []*sql.Warning // newest first
	signalled  Signalled
	rowCount   int64
}

func (c *call) currentArea() *area {
	return &area{c.ctx.Warnings(), *c.host.Signalled(), c.ctx.GetLastQueryInfo().RowCount.Load()}
}

var itemType = types.MustCreateString(sqltypes.VarChar, 512, sql.Collation_utf8mb4_general_ci)

// getDiagnostics leaves the area as it is. As in MySQL, a bad number adds a condition, and is no failure.
func (c *call) getDiagnostics(s *scope, st *parse.GetDiagnostics) (err error) {
	from := c.currentArea()
	if handler := s.activeHandler(); st.Stacked && handler == nil {
		return code(3004, "0Z002").New("GET STACKED DIAGNOSTICS when handler not active")
	} else if st.Stacked {
		from = handler.handled
	}
	var listed []*sql.Warning // oldest first
	for i := len(from.conditions) - 1; i >= 0; i-- {
		if w := from.conditions[i]; w.Level != expr.TallyLevel {
			listed = append(listed, w)
		}
	}
	items := map[string]any{"number": int64(len(listed)), "row_count": from.rowCount}
	if st.Condition != nil {
		text, _, err := c.text(s, &st.Condition)
		number, _ := strconv.Atoi(text)
		if err != nil {
			return err
		} else if number < 1 || number > len(listed) {
			c.ctx.Session.Warn(&sql.Warning{Level: "Error", Code: 1758, Message: "Invalid condition number"})
			return nil
		}
		items = from.signalled.itemsOf(listed[number-1])
	}
	for i := 0; i < len(st.Items) && err == nil; i++ {
		item := Variable{Value: row.Unbox(cmp.Or[any](items[st.Items[i].Name], "")), Type: itemType}
		if item.Value.Form() == value.FormInt {
			item.Type = types.Int64
		}
		if to := s.Find("", st.Items[i].Variable); to != nil { // what does not fit is cut, with no warning
			item.Value, _ = expr.Store(c.env(c.ctx).Quiet(), item.Value, item.Type, to.Type)
			item.Type = to.Type
		}
		err = Assign(c.ctx, s, st.Items[i].Variable, item)
	}
	return err
}

// itemsOf returns those of a condition's items that are not empty.
func (last *Signalled) itemsOf(w *sql.Warning) map[string]any {
	state := last.stateOf(w)
	items := map[string]any{"returned_sqlstate": state, "message_text": w.Message, "mysql_errno": int64(w.Code)}
	if w == last.warning && last.raised != nil {
		for name, text := range last.items {
			items[name] = text
		}
		return items
	}
	isStandard := func(c byte) bool { return '0' <= c && c <= '4' || 'A' <= c && c <= 'H' }
	origin := map[bool]string{true: "ISO 9075", false: "MySQL"}
	items["class_origin"], items["subclass_origin"] = origin[isStandard(state[0])], origin[isStandard(state[0]) || state[2:] == "000"]
	return items
}
