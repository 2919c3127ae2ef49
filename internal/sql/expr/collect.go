package expr

import (
	"cmp"
	"maps"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/value"
)

func settleConcat(b *Builder, a *Aggregate) {
	collation := b.derive(a.Args...).collation
	for i, e := range a.Args {
		a.Args[i] = decodedFor(collation, Shown(e))
	}
	a.T = stringType(collation, unbounded)
}

// SortedConcat is for a GROUP_CONCAT with DISTINCT or ORDER BY, in which MySQL spells a BIT as its number.
func (b *Builder) SortedConcat(a *Aggregate) {
	for i, e := range a.Args {
		if kindOf(e.Type()) == kindBit {
			a.Args[i] = numeric(e)
		}
	}
	settleConcat(b, a)
}

// Separate gives a GROUP_CONCAT its separator, which between bytes has the bytes that a latin1 client sent.
func (b *Builder) Separate(a *Aggregate, separator string) {
	a.Separator = separator
	if kindOf(a.T) == kindBytes && b.connection().CharacterSet() == sql.CharacterSet_latin1 {
		a.Separator = EncodeIn(sql.CharacterSet_latin1, separator)
	} else if charset := collationOf(a.T).CharacterSet(); !isHeldAsBytes(charset) {
		if b.connection() == sql.Collation_binary {
			separator = decodeIfValid(charset, separator)
		}
		a.Separator, _ = narrow(charset, separator)
	}
}

// concatenation is GROUP_CONCAT. It stops at group_concat_max_len.
type concatenation struct {
	of    *Aggregate
	text  []byte
	rows  int
	limit int
	cut   bool
}

func (c *concatenation) Add(env *Env, args []value.Value) error {
	if c.cut || slices.ContainsFunc(args, value.Value.IsNull) {
		return nil
	}
	c.rows++
	if c.rows > 1 {
		c.append(c.of.Separator)
	} else if setting, err := env.Ctx.GetSessionVariable(env.Ctx, "group_concat_max_len"); err != nil {
		return err
	} else {
		c.limit = min(scalarOf(setting).count(nil), MaxValueBytes)
	}
	for i, v := range args {
		t := c.of.Args[i].Type()
		text, err := Text(env, v, t)
		if kindOf(c.of.T) == kindBytes {
			text = datum{value.Text(text), t}.raw(env)
			err = cmp.Or(err, env.takeRefusal())
		}
		if err == nil && len(c.text)+len(text) > cap(c.text) {
			err = env.afford(2 * int64(min(len(c.text)+len(text), c.limit)))
		}
		if err != nil {
			return err
		}
		c.append(text)
	}
	if c.cut {
		env.warn(errCutByGroupConcat.Number, "Row %d was cut by GROUP_CONCAT()", c.rows)
	}
	return nil
}

func (c *concatenation) append(text string) {
	switch room := c.limit - len(c.text); {
	case c.cut:
		return
	case len(text) > room && kindOf(c.of.T) == kindBytes:
		text, c.cut = text[:room], true
	case len(text) > room:
		text, c.cut = wholeCharacters(text, room), true
	}
	c.text = append(c.text, text...)
}

// Result shares the bytes so far, which a later Add only appends to.
func (c *concatenation) Result(*Env) (value.Value, error) {
	if c.rows == 0 {
		return value.Null, nil
	}
	return value.Bytes(c.text), nil
}

func (c *concatenation) Bytes() int64 { return 2*cellBytes + int64(cap(c.text)) }

func settleDocument(_ *Builder, a *Aggregate) {
	last := len(a.Args) - 1
	a.T, a.Args[last] = types.JSON, asMember(a.Args[last])
}

// collection is JSON_ARRAYAGG or JSON_OBJECTAGG.
type collection struct {
	of     *Aggregate
	array  []any
	object map[string]any
	shared bool // the object is part of a result
	bytes  int64
}

func (c *collection) Add(env *Env, args []value.Value) error {
	v, err := fetchDocument(env, args[len(args)-1])
	member, _ := row.DocumentOf(v)
	if err != nil {
		return err
	} else if depthOf(member) >= maxDepth {
		return errTooDeep
	}
	c.bytes += cellBytes + memberBytes(member)
	if len(args) == 1 {
		c.array = append(c.array, member)
		return nil
	} else if args[0].IsNull() {
		return errNullKey
	}
	key, err := Text(env, args[0], c.of.Args[0].Type())
	if err == nil {
		err = checkUnicode(key)
	}
	if c.object == nil || c.shared {
		previous := c.object
		c.object, c.shared = make(map[string]any, len(previous)), false
		maps.Copy(c.object, previous)
	}
	c.object[unpinned(key)], c.bytes = member, c.bytes+memberBytes(key)
	return err
}

func (c *collection) Result(*Env) (value.Value, error) {
	c.shared = true
	if c.object != nil {
		return row.Document(c.object), nil
	} else if c.array != nil {
		return row.Document(slices.Clip(c.array)), nil
	}
	return value.Null, nil
}

func (c *collection) Bytes() int64 { return 2*cellBytes + c.bytes }
