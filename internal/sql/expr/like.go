package expr

import (
	"cmp"
	"fmt"
	"math"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"

	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/value"
)

// Like is Operand LIKE Pattern.
type Like struct {
	Operand, Pattern Expr
	matcher          matcher
}

// Like returns a *Like. The escape is nil if there is no ESCAPE clause.
func (b *Builder) Like(operand, pattern, escape Expr) (Expr, error) {
	operand = b.asText(operand)
	collation, err := b.comparingCollation("like", operand, pattern)
	if err != nil {
		return nil, err
	}
	m := newMatcher(collation, `\`)
	if escape != nil && kindOf(escape.Type()) != kindNull {
		x, ok := b.fold(escape)
		if !ok || utf8.RuneCountInString(x.text()) > 1 {
			return nil, sqlerr.WrongArguments.New("Incorrect arguments to ESCAPE")
		}
		m.escape = x.text()
	}
	return &Like{inCollation(operand, collation), steady(inCollation(pattern, collation)), m}, nil
}

func (l *Like) Eval(env *Env) (value.Value, error) {
	v, err := l.Operand.Eval(env)
	if err != nil || v.IsNull() {
		return value.Null, err
	}
	wanted, err := evalBeside(env, l.Pattern, v)
	if err != nil || wanted.IsNull() {
		return value.Null, err
	}
	text, err := fetchString(env, v)
	if err != nil {
		return value.Null, err
	}
	pattern, err := fetchString(env, wanted)
	if err != nil {
		return value.Null, err
	} else if l.matcher.collation != sql.Collation_binary && !utf8.ValidString(pattern) {
		env.warn(mysql.ERInvalidCharacterString, "Invalid %s character string: '%.32X'", l.matcher.collation.CharacterSet().Name(), pattern)
		return value.Null, nil
	}
	matches, err := l.matcher.match(env, text, pattern)
	return value.Bool(matches), err
}

func (l *Like) Type() sql.Type                    { return truthType }
func (l *Like) Nullable() bool                    { return true }
func (l *Like) Children() []Expr                  { return []Expr{l.Operand, l.Pattern} }
func (l *Like) WithChildren(children []Expr) Expr { return &Like{children[0], children[1], l.matcher} }
func (l *Like) String() string                    { return fmt.Sprintf("(%s like %s)", l.Operand, l.Pattern) }

// Bounds returns expressions for values between which, inclusively, all that match lie in
// an index on Operand. Either is NULL only if Pattern is. They are false if there can be none.
func (l *Like) Bounds() (low, high Expr, ok bool) {
	if _, isColumn := l.Operand.(*Column); !isColumn {
		return nil, nil, false
	}
	if whole := l.matcher.order.whole; whole != nil && whole.Contracts() {
		return nil, nil, false // in Czech, 'ch' is like 'c%' and comes after 'h'
	}
	if literal, isLiteral := l.Pattern.(*Literal); isLiteral {
		pattern, _ := asString(literal.Value)
		if prefix, whole := l.matcher.prefix(pattern); len(prefix) == 0 && !whole {
			return nil, nil, false
		}
	}
	const maxKeyCharacters = 16 << 10
	t, width := stringType(l.matcher.collation, unbounded), min(widthOf(l.Operand), maxKeyCharacters)
	bound := func(name string, direction int) Expr {
		return apply(&Function{Name: name, Eval: func(a *Arguments) value.Value { return value.Text(l.matcher.bound(a.Text(0), direction, width)) }}, t, l.Pattern)
	}
	return bound("like_low", -1), bound("like_high", 1), true
}

// bound returns a string below or above all those of at most width characters that match.
func (m *matcher) bound(pattern string, direction, width int) string {
	prefix, whole := m.prefix(pattern)
	// Where trailing spaces do not count, 'b\t' is like 'b%' but below 'b'.
	if whole || direction < 0 && !m.order.pads {
		return m.join(prefix)
	}
	for n := len(prefix); n > 0; n-- {
		if next, ok := m.neighbour(prefix[n-1], direction); ok && direction > 0 {
			return m.join(append(prefix[:n-1], next))
		} else if ok {
			return m.join(append(prefix[:n-1], next, '~'))
		}
	}
	return m.join(prefix) + strings.Repeat(m.join([]rune{m.extreme(direction)}), width+1)
}

func (m *matcher) join(characters []rune) string {
	if m.collation != sql.Collation_binary {
		return string(characters)
	}
	raw := make([]byte, len(characters))
	for i, c := range characters {
		raw[i] = byte(c)
	}
	return string(raw)
}

// neighbour returns a character that sorts a little before or after r, if it finds one.
func (m *matcher) neighbour(r rune, direction int) (nearest rune, ok bool) {
	if m.collation == sql.Collation_binary {
		return r + 1, r < math.MaxUint8
	}
	order := m.order
	own, least := int64(order.weigh(r)), int64(math.MaxInt64)
	try := func(c rune) {
		distance := (int64(order.weigh(c)) - own) * int64(direction)
		if utf8.ValidRune(c) && distance > 0 && distance < least && order.diverge(c, r) == direction {
			nearest, least, ok = c, distance, true
		}
	}
	// The likeliest come first, as each that is nearer than the last has to be weighed in full.
	for c := max(r-4, 0); c <= r+4; c++ {
		try(c)
	}
	for c := range rune(utf8.RuneSelf) {
		try(c)
	}
	return nearest, ok
}

var extremes sync.Map // by collation and direction

// extreme returns the character that sorts first or last.
func (m *matcher) extreme(direction int) rune {
	key := [2]int{int(m.collation), direction}
	if m.collation == sql.Collation_binary {
		return math.MaxUint8
	} else if whole := m.order.whole; whole != nil {
		return whole.Extreme(direction)
	} else if known, ok := extremes.Load(key); ok {
		return known.(rune)
	}
	weigh := m.order.weigh
	best, weight := rune(0), weigh(0)
	for c := range rune(unicode.MaxRune + 1) {
		if w := weigh(c); cmp.Compare(w, weight) == direction && utf8.ValidRune(c) {
			best, weight = c, w
		}
	}
	extremes.Store(key, best)
	return best
}

// matcher matches patterns a character at a time, by their weights in a collation.
type matcher struct {
	collation sql.CollationID
	escape    string
	order     *stringOrder // of the collation
}

func newMatcher(collation sql.CollationID, escape string) matcher {
	return matcher{collation, escape, stringOrderOf(collation)}
}

// cut splits s after its first character.
func (m *matcher) cut(s string) (first rune, rest string) {
	if s[0] < utf8.RuneSelf || m.collation == sql.Collation_binary {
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
func (m *matcher) step(pattern string) (first rune, rest string) {
	if n := len(m.escape); n > 0 && pattern[0] == m.escape[0] && strings.HasPrefix(pattern, m.escape) {
		if len(pattern) == n {
			n = 0
		}
		return m.cut(pattern[n:])
	}
	switch first, rest = m.cut(pattern); first {
	case '_':
		return anyOne, rest
	case '%':
		return anyMany, rest
	}
	return first, rest
}

// firstSteps returns the first two of a pattern that is not empty. If it has only one, the second is anyMany.
func (m *matcher) firstSteps(pattern string) (first, second rune) {
	if first, pattern = m.step(pattern); pattern == "" {
		return first, anyMany
	}
	second, _ = m.step(pattern)
	return first, second
}

// match goes back only to the latest %: whatever an earlier one could take, so can that.
func (m *matcher) match(env *Env, text, pattern string) (bool, error) {
	ctx, order := env.Ctx, m.order.in(env)
	var retryText, retryPattern string
	var retryFirst, retrySecond rune // the first steps of retryPattern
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
				retryFirst, retrySecond = m.firstSteps(restOfPattern)
				text = order.skipUnlike(text, retryFirst, retrySecond)
				pattern, retryText, retryPattern = restOfPattern, text, restOfPattern
				continue
			}
			if r, rest := m.cut(text); wanted == anyOne || order.matches(wanted, r) {
				text, pattern = rest, restOfPattern
				continue
			}
		}
		if retryText == "" {
			return false, nil
		}
		_, retryText = m.cut(retryText)
		retryText = order.skipUnlike(retryText, retryFirst, retrySecond)
		text, pattern = retryText, retryPattern
	}
	return pattern == "" || m.escape != "%" && strings.TrimLeft(pattern, "%") == "", nil
}

// matches is alike, as LIKE has it. There a character that the collation's table of weights lacks matches only itself.
// No table has the ideographs, and that of utf8mb4_unicode_ci has nothing above U+FFFF, so that = takes any emoji for any other.
func (o *stringOrder) matches(a, b rune) bool {
	if a|b < utf8.RuneSelf && o.ascii[a] != o.ascii[b] {
		return false
	}
	unlisted := func(c rune) bool { return c > 0xFFFF && o.lumps || unicode.Is(unicode.Unified_Ideograph, c) }
	return a == b || o.alike(a, b) && (o.whole == nil || !unlisted(a) && !unlisted(b))
}

// skipUnlike drops the ASCII characters at the start of a text where the first two steps of a pattern cannot match.
func (o *stringOrder) skipUnlike(text string, first, second rune) string {
	if first < 0 || text == "" || text[0] >= utf8.RuneSelf {
		return text
	}
	weight, nextWeight := o.weigh(first), o.weigh(max(second, 0))
	for i := range len(text) {
		if c := text[i]; c >= utf8.RuneSelf {
			return text[i:]
		} else if o.ascii[c] == weight && (second < 0 || i+1 == len(text) || text[i+1] >= utf8.RuneSelf || o.ascii[text[i+1]] == nextWeight) {
			return text[i:]
		}
	}
	return ""
}

// prefix returns the first characters of every match, and whether it has no others.
func (m *matcher) prefix(pattern string) (prefix []rune, whole bool) {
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
