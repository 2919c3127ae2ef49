package mend

import (
	"cmp"
	"strings"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
)

// like is LIKE. go-mysql-server's takes twenty times the memory of its pattern, and time
// that is exponential in the number of %s, during which nothing can stop it. Its planner
// makes comparisons of some patterns, forgetting escapes and that trailing spaces count.
type like struct {
	*expression.Like
	hinted bool // the comparisons that let an index serve have been added
}

// mendLike also lets a binary pattern outweigh a column's collation. LIKE BINARY is how
// Django asks for a match that minds case.
func mendLike(ctx *sql.Context, l *expression.Like) sql.Expression {
	text, pattern := asText(ctx, l.LeftChild), asText(ctx, l.RightChild)
	if field, ok := text.(*expression.GetField); ok && field.Table() == "" && field.Name() == "Field" && field.Type(ctx) == plan.VarChar25000 {
		text = expression.NewGetField(field.Index(), types.CreateLongText(sql.Collation_utf8mb4_general_ci), field.Name(), false) // of SHOW COLUMNS
	}
	if types.IsBinaryType(pattern.Type(ctx)) && types.IsTextOnly(text.Type(ctx)) {
		text = expression.NewBinary(text)
	}
	return like{Like: expression.NewLike(text, pattern, l.Escape).(*expression.Like)}
}

func (l like) Children() []sql.Expression {
	if l.Escape == nil {
		return l.Like.Children()
	}
	return []sql.Expression{l.LeftChild, l.RightChild, l.Escape}
}

func (l like) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	var escape sql.Expression
	if l.Escape != nil {
		escape = children[2]
	}
	return like{expression.NewLike(children[0], children[1], escape).(*expression.Like), l.hinted}, nil
}

func (l like) collation(ctx *sql.Context) sql.CollationID {
	collation, _ := commonCollation(ctx, l.Like.Children())
	return collation
}

func (l like) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	operands := [...]string{2: `\`}
	for i, e := range l.Children() {
		v, err := e.Eval(ctx, row)
		if err == nil {
			v, err = sql.UnwrapAny(ctx, v)
		}
		if err == nil && v != nil {
			operands[i], err = textOf(ctx, e.Type(ctx), v)
		}
		if err != nil || v == nil && i < 2 {
			return nil, err
		}
	}
	text, pattern, escape := operands[0], operands[1], operands[2]
	collation := l.collation(ctx)
	if utf8.RuneCountInString(escape) > 1 {
		return nil, sql.ErrInvalidArgument.New("ESCAPE")
	} else if collation != sql.Collation_binary && !utf8.ValidString(pattern) {
		ctx.Warn(mysql.ERInvalidCharacterString, "%v", sql.ErrCharSetInvalidString.New(collation.CharacterSet().Name(), pattern[:min(len(pattern), 64)]))
		return nil, nil
	}
	return matcher{collation, escape}.match(ctx, text, pattern)
}

type matcher struct {
	collation sql.CollationID
	escape    string
}

// cut splits s after its first character.
func (m matcher) cut(s string) (first rune, rest string) {
	if m.collation == sql.Collation_binary {
		return rune(s[0]), s[1:]
	}
	first, size := utf8.DecodeRuneInString(s)
	return first, s[size:]
}

const (
	anyOne  rune = -1
	anyMany rune = -2
)

// step is cut for a pattern. An escape at its end stands for itself.
func (m matcher) step(pattern string) (first rune, rest string) {
	if after, ok := strings.CutPrefix(pattern, m.escape); ok && m.escape != "" && after != "" && pattern[0] != '%' {
		return m.cut(after)
	}
	switch first, rest = m.cut(pattern); first {
	case '_':
		return anyOne, rest
	case '%':
		return anyMany, rest
	}
	return first, rest
}

// match goes back only to the latest %: whatever an earlier one could take, so can that.
func (m matcher) match(ctx *sql.Context, text, pattern string) (bool, error) {
	weigh := m.collation.Sorter()
	var retryText, retryPattern string
	for steps := 1; text != ""; steps++ {
		if steps%4096 == 0 && ctx.Err() != nil {
			return false, ctx.Err()
		}
		if pattern != "" {
			wanted, restOfPattern := m.step(pattern)
			if wanted == anyMany {
				if restOfPattern == "" {
					return true, nil
				}
				pattern, retryText, retryPattern = restOfPattern, text, restOfPattern
				continue
			}
			if r, rest := m.cut(text); wanted == anyOne || wanted == r || weigh(wanted) == weigh(r) {
				text, pattern = rest, restOfPattern
				continue
			}
		}
		if retryText == "" {
			return false, nil
		}
		_, retryText = m.cut(retryText)
		text, pattern = retryText, retryPattern
	}
	return strings.TrimLeft(pattern, "%") == "", nil
}

// hintLikes adds to each LIKE in a condition the comparisons that follow from it.
func hintLikes(ctx *sql.Context, n sql.Node) (sql.Node, transform.TreeIdentity, error) {
	return transform.OneNodeExpressions(ctx, n, func(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
		l, ok := e.(like)
		if !ok || l.hinted {
			return e, transform.SameTree, nil
		}
		hints := l.hints(ctx)
		for i, hint := range hints {
			mended, err := mendComparison(ctx, hint)
			if err != nil {
				return nil, transform.SameTree, err
			}
			hints[i] = cmp.Or(mended, hint)
		}
		return expression.JoinAnd(append(hints, like{l.Like, true})...), transform.NewTree, nil
	})
}

func (l like) hints(ctx *sql.Context) (hints []sql.Expression) {
	column, isText := l.LeftChild.Type(ctx).(sql.StringType)
	m := matcher{l.collation(ctx), `\`}
	pattern, known := literalText(l.RightChild)
	if l.Escape != nil && known {
		m.escape, known = literalText(l.Escape)
	}
	if !known || !isText || !isColumn(l.LeftChild) || !types.IsTextOnly(column) || column.Collation() != m.collation {
		return nil
	}
	bound := func(stem []rune, last ...rune) sql.Expression {
		return expression.NewLiteral(string(stem)+string(last), types.CreateLongText(m.collation))
	}
	prefix, whole := m.prefix(pattern)
	if whole {
		return []sql.Expression{expression.NewEquals(l.LeftChild, bound(prefix))}
	} else if len(prefix) == 0 {
		return nil
	}
	stem := prefix[:len(prefix)-1]
	lighter, heavier := m.neighbours(prefix[len(stem)])
	if m.collation.PadAttribute() != "PAD SPACE" {
		hints = append(hints, expression.NewGreaterThanOrEqual(l.LeftChild, bound(prefix)))
	} else if lighter != nil { // 'b\t' is like 'b%', but below 'b'
		hints = append(hints, expression.NewGreaterThan(l.LeftChild, bound(append(stem[:len(stem):len(stem)], lighter...), '~')))
	}
	if heavier != nil {
		hints = append(hints, expression.NewLessThan(l.LeftChild, bound(stem, heavier...)))
	}
	return hints
}

func literalText(e sql.Expression) (text string, ok bool) {
	if l, isLiteral := e.(*expression.Literal); isLiteral {
		text, ok = l.Val.(string)
	}
	return text, ok && utf8.ValidString(text)
}

// prefix returns the first characters of every match, and whether it has no others.
func (m matcher) prefix(pattern string) (prefix []rune, whole bool) {
	const enough = 256
	for pattern != "" && len(prefix) < enough {
		r, rest := m.step(pattern)
		if r < 0 {
			break
		}
		prefix, pattern = append(prefix, r), rest
	}
	return prefix, pattern == ""
}

// neighbours returns a character that sorts a little before r and one a little after, if it finds them.
func (m matcher) neighbours(r rune) (lighter, heavier []rune) {
	weigh := m.collation.Sorter()
	for i := range rune(utf8.RuneSelf + 2) {
		c := i
		if i >= utf8.RuneSelf {
			c = r + 2*(i-utf8.RuneSelf) - 1
		}
		switch {
		case !utf8.ValidRune(c):
		case weigh(c) < weigh(r) && (lighter == nil || weigh(c) > weigh(lighter[0])):
			lighter = []rune{c}
		case weigh(c) > weigh(r) && (heavier == nil || weigh(c) < weigh(heavier[0])):
			heavier = []rune{c}
		}
	}
	return lighter, heavier
}
