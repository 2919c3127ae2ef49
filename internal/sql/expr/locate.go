package expr

import (
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/value"
)

// order returns that of the call's strings.
func (a *Arguments) order() *stringOrder { return stringOrderOf(a.call.collation).in(a.Env) }

// cutAlike reports whether text begins with characters that weigh the same as those of part.
func (a *Arguments) cutAlike(text, part string) (rest string, ok bool) {
	if a.isBinary() {
		return strings.CutPrefix(text, part)
	}
	order := a.order()
	for _, wanted := range part {
		c, size := utf8.DecodeRuneInString(text)
		if size == 0 || !order.alike(c, wanted) {
			return text, false
		}
		text = text[size:]
	}
	return text, true
}

// areAlike reports whether two strings are equal, counting trailing spaces.
func (a *Arguments) areAlike(x, y string) bool {
	if whole := stringOrderOf(a.call.collation).whole; whole != nil {
		return whole.Alike(x, y)
	}
	rest, ok := a.cutAlike(x, y)
	return ok && rest == ""
}

// beginsWith is the test that LOCATE makes at each position. As in MySQL, it compares part with as many bytes of text as
// part has. So in UTF-8, é is found by É and by è but not by e, and ß is found by ss.
func (a *Arguments) beginsWith(text, part string) bool {
	if a.isBinary() || !isHeldAsBytes(a.call.collation.CharacterSet()) {
		_, found := a.cutAlike(text, part)
		return found
	} else if part == "" || len(text) < len(part) {
		return part == ""
	}
	first, _ := utf8.DecodeRuneInString(text)
	wanted, _ := utf8.DecodeRuneInString(part)
	endsWhole := len(text) == len(part) || utf8.RuneStart(text[len(part)])
	return endsWhole && a.order().diverge(first, wanted) == 0 && a.areAlike(text[:len(part)], part)
}

func locate(a *Arguments, text, part string, position int) value.Value {
	if position < 1 || position > a.length(text)+1 {
		return value.Int(0)
	}
	text = text[offsetOf(text, position-1, a.isBinary()):]
	for work := 0; ; position++ {
		if a.beginsWith(text, part) {
			return value.Int(int64(position))
		} else if text == "" {
			return value.Int(0)
		}
		text = text[offsetOf(text, 1, a.isBinary()):]
		work += len(part)
		if work > 1<<20 {
			if !a.proceeds() {
				return value.Null
			}
			work = 0
		}
	}
}

// settleFindInSet follows MySQL, where a constant that is found in a SET column has its place in the type, and not in the value.
func settleFindInSet(d *draft) sql.Type {
	if column, ok := d.args[1].(*Column); ok && kindOf(column.T) == kindSet && !column.Merged && IsGiven(d.args[0]) {
		d.f, d.collation = findMember, collationOf(column.T)
		return types.Int64
	}
	return compared.settle(d)
}

var findMember = &Function{Name: "find_in_set member", Eval: func(a *Arguments) value.Value {
	i := slices.IndexFunc(a.at(1).t.(sql.SetType).Values(), func(member string) bool { return a.areAlike(member, a.Text(0)) })
	if i < 0 || a.bits(1)>>i&1 == 0 {
		return value.Int(0)
	}
	return value.Int(int64(i + 1))
}}

func findInSet(a *Arguments) value.Value {
	wanted, list, position := a.Text(0), a.Text(1), 0
	for member := range strings.SplitSeq(list, ",") {
		position++
		if list != "" && a.areAlike(member, wanted) {
			return value.Int(int64(position))
		}
	}
	return value.Int(0)
}

func field(a *Arguments) value.Value {
	equal := func(i int) bool { return a.Float(0) == a.Float(i) }
	if every(a.call.args, kind.isExact) {
		equal = func(i int) bool { return value.CompareExact(a.exact(0), a.exact(i)) == 0 }
	} else if !some(a.call.args, kind.isNumber) {
		equal = func(i int) bool { return a.order().compare(a.Text(0), a.Text(i)) == 0 }
	}
	for i := 1; i < len(a.values) && !a.values[0].IsNull(); i++ {
		if !a.values[i].IsNull() && equal(i) {
			return value.Int(int64(i))
		}
	}
	return value.Int(0)
}
