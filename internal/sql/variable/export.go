package variable

import (
	"bytes"
	"context"
	"encoding/gob"
	"fmt"
	"reflect"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/storage"
)

// changes tells which variables another node has yet to hear of.
type changes struct {
	at    map[Name]uint64 // the count when each last changed
	count uint64
	told  uint64 // the count when the other node was last told
}

func (s *Set) noteChange(x Name) {
	if c := &s.changes; s.exported {
		if c.at == nil {
			c.at = map[Name]uint64{}
		}
		c.count++
		c.at[x] = c.count
	}
}

// nonDefault returns the system variables that differ from their defaults. Each node has its own
// globals, so a remote session starts from defaultVariables, and is told of these as changes.
func (s *Set) nonDefault() (changed []Name) {
	for name, stock := range defaultVariables {
		if x := (Name{name: name, system: true}); !reflect.DeepEqual(s.Get(x).v, stock) {
			changed = append(changed, x)
		}
	}
	return changed
}

// portable is a variable, or a statement from PREPARE, on its way to another node. Its fields' names are part of the protocol.
type portable struct {
	Name             string
	System, Prepared bool
	Type             string
	Value            any
	AsText           bool // Value is as a client would get it, except that a DECIMAL has all its places

	Temporary bool // it is TemporaryTables
	Tables    []storage.TemporaryUpdate
}

// ExportAllNext makes the next Export complete, for a new remote session.
func (s *Set) ExportAllNext() {
	for _, x := range s.nonDefault() {
		s.noteChange(x)
	}
	s.changes.told = 0
}

// ResetToDefaults prepares a new remote session for its first Import, by undoing this node's SET GLOBALs.
func (s *Set) ResetToDefaults() {
	for _, x := range s.nonDefault() {
		s.Put(x, Value{v: defaultVariables[x.name]})
	}
	s.changes = changes{}
}

// Export encodes the variables that have changed since the last Export or Import. It returns nil if none has.
//
// An earlier build stops at a statement that it cannot parse, and is not sent the rest again. So statements come
// last, after their names have been freed, and all that it can then lack is a statement, which EXECUTE reports.
func (s *Set) Export() []byte {
	c := &s.changes
	if c.told == c.count {
		return nil
	}
	var all, statements []portable
	for x, at := range c.at {
		if at <= c.told {
			continue
		}
		p := s.portable(x)
		if p.Prepared && p.Value != nil {
			statements = append(statements, p)
			p.Value = nil
		}
		all = append(all, p)
	}
	c.told = c.count
	var buffer bytes.Buffer
	if err := gob.NewEncoder(&buffer).Encode(append(all, statements...)); err != nil {
		panic(fmt.Sprintf("variable: %v", err))
	}
	return buffer.Bytes()
}

func (s *Set) portable(x Name) portable {
	if x.temporary {
		return portable{Temporary: true, Tables: s.Temporary.Export(s.changes.told == 0)}
	}
	p := portable{Name: x.name, System: x.system, Prepared: x.prepared}
	if x.prepared {
		if st := s.prepared[x.name]; st != nil {
			p.Value = st.Append(nil)
		}
		return p
	}
	current := s.Get(x)
	switch current.v.(type) {
	case nil, bool, string, []byte, float32, float64, int, int8, int16, int32, int64, uint, uint8, uint16, uint32, uint64:
		p.Value = current.v
	default:
		if current.t == nil {
			current.t = types.ApproximateTypeFromValue(current.v)
		}
		if exact, ok := current.v.(*apd.Decimal); ok && types.IsDecimal(current.t) {
			p.Value, p.AsText = exact.Text('f'), true
		} else if text, err := current.t.SQL(s.ctx, nil, current.v); err == nil {
			p.Value, p.AsText = text.ToString(), true
		} else {
			p.Value, current.t = fmt.Sprint(current.v), types.LongText
		}
	}
	if current.t != nil {
		p.Type = current.t.String()
	}
	return p
}

// Import applies what another node has exported, and waits for the memory to keep it.
// After an error it may have applied a part, and must be given all of it again.
func (s *Set) Import(ctx context.Context, data []byte) error {
	if len(data) == 0 {
		return nil
	}
	var all []portable
	if err := gob.NewDecoder(bytes.NewReader(data)).Decode(&all); err != nil {
		return err
	}
	for _, system := range []bool{true, false} { // the client's character set says how to take the others
		for _, p := range all {
			if p.System != system {
				continue
			}
			if err := s.importOne(ctx, p); err != nil {
				return fmt.Errorf("variable %s from another node: %w", p.Name, err)
			}
		}
	}
	if err := s.memory.Hold(ctx, 0); err != nil {
		return err
	}
	s.changes.told = s.changes.count
	return nil
}

func (s *Set) importOne(ctx context.Context, p portable) (err error) {
	if p.Temporary {
		tables, err := s.Temporary.Import(ctx, p.Tables)
		if err != nil {
			return err
		}
		return s.Put(TemporaryTables, Value{v: tables})
	}
	x := Name{name: p.Name, system: p.System, prepared: p.Prepared}
	if x.prepared {
		var st *parse.Statement
		if encoded, ok := p.Value.([]byte); ok {
			s.SetPrepared(x.name, nil)
			if st, err = parse.DecodeWithin(encoded, func(bytes int64) error { return s.memory.Afford(ctx, bytes) }); err != nil {
				return err
			}
		}
		s.SetPrepared(x.name, st)
		return nil
	}
	to := Value{v: p.Value}
	if !x.system {
		to.t = typeNamed(p)
	}
	if p.AsText && !x.system {
		if to.v, err = s.fromText(to.t, p.Value); err != nil {
			return err
		}
	}
	return s.Put(x, to)
}

// fromText neither rounds a DECIMAL nor checks its range, since the result of arithmetic may have more digits than its type.
func (s *Set) fromText(t sql.Type, text any) (any, error) {
	if types.IsDecimal(t) {
		return types.InternalDecimalType.ConvertToDecimal(text)
	}
	v, _, err := t.Convert(s.ctx, text)
	return v, err
}

// typeNamed guesses where no column could have the type, as with NULL's or a system variable's.
func typeNamed(p portable) sql.Type {
	if declared, err := parse.Type(p.Type); err == nil {
		if t, err := types.ColumnTypeToType(&declared); err == nil {
			return t
		}
	}
	return types.ApproximateTypeFromValue(p.Value)
}
