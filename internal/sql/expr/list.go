package expr

import (
	"fmt"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/value"
)

// hashedItems is the length from which a constant list is worth hashing.
const hashedItems = 8

// InList is Operand IN (List...).
type InList struct {
	Operand Expr
	List    []Expr
	Order   Order
}

// In returns operand IN (list...). That is an *InList, unless its items compare in different types.
func (b *Builder) In(operand Expr, list []Expr) (Expr, error) {
	if !b.listsYears(list) {
		operand = AsComputed(operand)
	}
	operands := append([]Expr{operand}, list...)
	if !comparesAlike(operands) {
		return share(keepingFraction(operand), func(operand Expr) (_ Expr, err error) {
			tests := b.inOneCollation(operand, list)
			for i := 0; i < len(tests) && err == nil; i++ {
				tests[i], err = b.Compare(Equal, operand, tests[i])
			}
			return &Or{tests}, err
		})
	}
	order, err := b.align(Equal, operands)
	if err != nil {
		return nil, err
	}
	if len(list) < hashedItems {
		for i, e := range operands {
			operands[i] = steady(e)
		}
	}
	return &InList{operands[0], operands[1:], order}, nil
}

// inOneCollation returns a copy of the items that are each to be compared with an operand, as in CASE or in a list of mixed types.
// Those that compare as text all do so in the collation that prevails among them. If none prevails, which MySQL refuses, each keeps its own.
func (b *Builder) inOneCollation(operand Expr, items []Expr) []Expr {
	isText := func(item Expr) bool {
		in := domainOf(Equal, []Expr{operand, item})
		return (in == asStrings || in == asMembers) && kindOf(item.Type()) != kindNull
	}
	texts := slices.DeleteFunc(slices.Clone(items), func(item Expr) bool { return !isText(item) })
	common := b.derive(append(texts, operand)...)
	items = slices.Clone(items)
	if b.Rules == OldTableRules || common.level == conflicting {
		return items
	}
	for i, item := range items {
		if isText(item) && b.derive(operand, item).collation != common.collation {
			collated := coerce(item, stringType(common.collation, widthIn(common.collation, item)))
			collated.level = explicit
			items[i] = collated
		}
	}
	return items
}

// ListedInRow returns a field of one of several rows after IN. MySQL reads it in the type of the field before IN, so 7 is not '007' there.
func (b *Builder) ListedInRow(field Expr, beside sql.Type) Expr {
	if b.Rules == OldTableRules || !kindOf(beside).isString() || !kindOf(field.Type()).isNumber() { // an old table must go on computing what it has kept
		return field
	}
	text := coerce(b.asText(field), stringType(b.connection(), widthOf(field)))
	text.level = ofNumber
	return text
}

// comparesAlike reports whether the first operand compares with each other as it does with all.
func comparesAlike(operands []Expr) bool {
	broad := func(in domain) domain {
		if in == asDecimals || in == asMembers { // each gives the same answers as the domain before it
			return in - 1
		}
		return in
	}
	common := broad(domainOf(Equal, operands))
	var seen [kindOpaque + 1]bool
	for _, e := range operands[1:] {
		k := kindOf(e.Type())
		if k != kindNull && !seen[k] && broad(domainOf(Equal, []Expr{operands[0], e})) != common {
			return false
		}
		seen[k] = true
	}
	return true
}

// hashedList is what an execution knows of a long list.
type hashedList struct {
	examined bool
	keys     map[string]struct{} // nil unless all its items are constant
	hasNull  bool
	scratch  []byte
}

func (in *InList) Eval(env *Env) (value.Value, error) {
	v, err := evalWhole(env, in.Operand)
	if err != nil || v.IsNull() {
		return value.Null, err
	}
	if len(in.List) >= hashedItems {
		hashed := State[hashedList](env, in)
		if err := hashed.fill(env, in); err != nil {
			return value.Null, err
		} else if hashed.keys != nil {
			hashed.scratch, err = in.Order.AppendKey(env, hashed.scratch[:0], v)
			_, found := hashed.keys[string(hashed.scratch)]
			return membership(found, hashed.hasNull), err
		}
	}
	hasNull := false
	for _, e := range in.List {
		item, err := evalBeside(env, e, v)
		if err != nil {
			return value.Null, err
		} else if item.IsNull() {
			hasNull = true
		} else if order, err := compareIn(env, in.Order, v, item); err != nil || order == 0 {
			return value.Bool(true), err
		}
	}
	return membership(false, hasNull), nil
}

func membership(found, hasNull bool) value.Value {
	if !found && hasNull {
		return value.Null
	}
	return value.Bool(found)
}

// fill hashes the list the first time, unless its items vary or their keys are too large to keep.
func (h *hashedList) fill(env *Env, in *InList) error {
	const mostBytes = 32 << 20
	if h.examined {
		return nil
	}
	h.examined = true
	if slices.ContainsFunc(in.List, func(e Expr) bool { return !isConstant(e) }) {
		return nil
	}
	keys, bytes := make(map[string]struct{}, len(in.List)), 0
	for _, e := range in.List {
		item, err := evalForAllRows(env, e)
		if err == nil {
			h.scratch, err = in.Order.AppendKey(env, h.scratch[:0], item)
		}
		bytes += len(h.scratch)
		if err != nil || bytes > mostBytes {
			return err
		}
		keys[string(h.scratch)], h.hasNull = struct{}{}, h.hasNull || item.IsNull()
	}
	h.keys = keys
	env.waitingBytes += int64(bytes)
	return env.afford(int64(bytes))
}

func (in *InList) Type() sql.Type   { return truthType }
func (in *InList) Nullable() bool   { return in.Operand.Nullable() || anyNullable(in.List) }
func (in *InList) Children() []Expr { return append([]Expr{in.Operand}, in.List...) }

func (in *InList) WithChildren(children []Expr) Expr {
	return &InList{children[0], children[1:], in.Order}
}

func (in *InList) String() string {
	return fmt.Sprintf("(%s in (%s))", in.Operand, spellAll(in.List, ", "))
}

// Between is Operand BETWEEN Low AND High.
type Between struct {
	Operand, Low, High Expr
	Order              Order
}

// Between returns a *Between.
func (b *Builder) Between(operand, low, high Expr) (Expr, error) {
	operands := withoutDocuments(operand, AsComputed(low), AsComputed(high))
	for i := 1; i < len(operands) && isYearColumn(operand) && IsGiven(low) != IsGiven(high); i++ {
		if IsGiven(operands[i]) { // each bound is read as a year by itself
			operands[i] = apply(comparedYear, anyDecimal(), operands[i])
		}
	}
	order, err := b.align(LessOrEqual, operands)
	if err != nil {
		return nil, err
	}
	return &Between{operands[0], steady(operands[1]), steady(operands[2]), order}, nil
}

func (b *Between) Eval(env *Env) (value.Value, error) {
	v, err := b.Operand.Eval(env)
	if err != nil || v.IsNull() {
		return value.Null, err
	}
	result := value.Bool(true)
	for i, e := range [...]Expr{b.Low, b.High} {
		bound, err := evalBeside(env, e, v)
		if err != nil {
			return value.Null, err
		} else if bound.IsNull() {
			result = value.Null
		} else if order, err := compareIn(env, b.Order, v, bound); err != nil || i == 0 && order < 0 || i == 1 && order > 0 {
			return value.Bool(false), err
		}
	}
	return result, nil
}

func (b *Between) Type() sql.Type   { return truthType }
func (b *Between) Nullable() bool   { return anyNullable(b.Children()) }
func (b *Between) Children() []Expr { return []Expr{b.Operand, b.Low, b.High} }

func (b *Between) WithChildren(children []Expr) Expr {
	return &Between{children[0], children[1], children[2], b.Order}
}

func (b *Between) String() string {
	return fmt.Sprintf("(%s between %s and %s)", b.Operand, b.Low, b.High)
}
