package session

import (
	"bytes"
	"encoding/gob"
	"fmt"
	"reflect"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/sql/forward"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/write"
)

// changes tells which variables another node has yet to hear of.
type changes struct {
	at    map[variable]uint64 // the count when each last changed
	count uint64
	told  uint64 // the count when the other node was last told
}

func (s *Session) noteChange(x variable) {
	if c := &s.changes; s.engine.cluster.Peers != nil {
		if c.at == nil {
			c.at = map[variable]uint64{}
		}
		c.count++
		c.at[x] = c.count
	}
}

// nonDefault returns the system variables that are not as they come. Each node has its own
// globals, so a remote session starts from defaultVariables, and is told of these as changes.
func (s *Session) nonDefault() (changed []variable) {
	for name, stock := range defaultVariables {
		if x := (variable{name: name, system: true}); !reflect.DeepEqual(s.get(x).v, stock) {
			changed = append(changed, x)
		}
	}
	return changed
}

// unbound returns the transaction as it would be had it not used a database.
func (tx *transaction) unbound() transaction {
	bare := transaction{open: tx.open, explicit: tx.explicit, readOnly: tx.readOnly, upgradable: tx.upgradable, tableLocks: tx.tableLocks}
	for _, p := range tx.savepoints {
		bare.addBareSavepoint(p.name)
	}
	return bare
}

// addBareSavepoint adds one at the beginning. No replay would set it again, so there must be none.
func (tx *transaction) addBareSavepoint(name string) {
	tx.savepoints, tx.log.lost = append(tx.savepoints, savepoint{name: name}), true
}

// export returns what another node needs in order to carry on the session.
func (s *Session) export(to rpc.ID) forward.State {
	tx, info, next := &s.tx, s.GetLastQueryInfo(), s.nextReadOnly
	state := forward.State{
		Flags: forward.Flags(0).With(forward.Open, tx.open).With(forward.Explicit, tx.explicit).With(forward.ReadOnly, tx.open && tx.readOnly).
			With(forward.Upgradable, tx.upgradable).With(forward.TableLocks, tx.tableLocks).
			With(forward.NextReadOnly, next != nil && *next).With(forward.NextReadWrite, next != nil && !*next).
			With(forward.Bound, tx.main != nil).With(forward.Wrote, tx.wrote()).
			With(forward.Locking, s.locking.pin != nil).With(forward.Released, s.released),
		Database: s.GetCurrentDatabase(), LastCommit: s.lastCommit, Variables: s.exportVariables(to),
		RowCount: info.RowCount.Load(), FoundRows: info.FoundRows.Load(), InsertID: info.LastInsertId.Load(),
	}
	for i := 0; i < len(tx.savepoints) && tx.main == nil; i++ {
		state.Savepoints = append(state.Savepoints, tx.savepoints[i].name)
	}
	return state
}

// adopt makes this session the same as one on another node. Its own transaction has not used a database.
func (s *Session) adopt(state *forward.State) error {
	s.abort()
	has := state.Flags.Has
	s.tx = transaction{
		open: has(forward.Open), explicit: has(forward.Explicit), readOnly: has(forward.ReadOnly),
		upgradable: has(forward.Upgradable), tableLocks: has(forward.TableLocks),
	}
	for _, name := range state.Savepoints {
		s.tx.addBareSavepoint(name)
	}
	s.nextReadOnly = nil
	if has(forward.NextReadOnly | forward.NextReadWrite) {
		s.nextReadOnly = new(has(forward.NextReadOnly))
	}
	s.lastCommit, s.released = state.LastCommit, has(forward.Released)
	(&request{database: state.Database, previous: previous{state.RowCount, state.FoundRows, state.InsertID}}).restore(s)
	return s.adoptVariables(state.Variables)
}

// portable is a variable, or a statement from PREPARE, on its way to another node.
type portable struct {
	Name             string
	System, Prepared bool
	Type             string
	Value            any
	AsText           bool // Value is as a client would get it
}

// newVariables are the system variables that release 0.1.0 lacks, each with the cluster version that added it.
// A node that is told of one which it does not know fails the statement, so it is not told, and does without.
var newVariables = map[string]version.Cluster{
	skipPassesVariable:  version.OwnPlanner,
	pipelineVariable:    version.PipelinedHotRows,
	shedVariable:        version.Shedding,
	importChunkVariable: version.LongJobs,
	keepLocksVariable:   version.KeptLocks,

	write.RefuseWarningsVariable: version.LongJobs,
}

func (x variable) knownTo(node rpc.ID) bool {
	since, isNew := newVariables[x.name]
	return !x.system || !isNew || node.Supports(since)
}

func (s *Session) exportVariables(to rpc.ID) []byte {
	c := &s.changes
	if c.told == c.count {
		return nil
	}
	var all []portable
	for x, at := range c.at {
		if at > c.told && x.knownTo(to) {
			all = append(all, s.portable(x))
		}
	}
	c.told = c.count
	var buffer bytes.Buffer
	if err := gob.NewEncoder(&buffer).Encode(all); err != nil {
		panic(fmt.Sprintf("session: %v", err))
	}
	return buffer.Bytes()
}

func (s *Session) portable(x variable) portable {
	p := portable{Name: x.name, System: x.system, Prepared: x.prepared}
	if x.prepared {
		if st := s.named[x.name]; st != nil {
			p.Value = st.Append(nil)
		}
		return p
	}
	current := s.get(x)
	switch current.v.(type) {
	case nil, bool, string, []byte, float32, float64, int, int8, int16, int32, int64, uint, uint8, uint16, uint32, uint64:
		p.Value = current.v
	default:
		if current.t == nil {
			current.t = types.ApproximateTypeFromValue(current.v)
		}
		if text, err := current.t.SQL(s.template, nil, current.v); err == nil {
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

func (s *Session) adoptVariables(data []byte) error {
	if len(data) == 0 {
		return nil
	}
	var all []portable
	if err := gob.NewDecoder(bytes.NewReader(data)).Decode(&all); err != nil {
		return err
	}
	for _, p := range all {
		if err := s.adoptVariable(p); err != nil {
			return fmt.Errorf("variable %s from another node: %v", p.Name, err)
		}
	}
	s.changes.told = s.changes.count
	return nil
}

func (s *Session) adoptVariable(p portable) (err error) {
	x := variable{name: p.Name, system: p.System, prepared: p.Prepared}
	if x.prepared {
		var st *parse.Statement
		if encoded, ok := p.Value.([]byte); ok {
			st, err = parse.Decode(encoded)
		}
		s.setNamed(x.name, st)
		return err
	}
	to := value{v: p.Value}
	if !x.system {
		to.t = typeNamed(p)
	}
	if p.AsText && !x.system {
		if to.v, _, err = to.t.Convert(s.template, p.Value); err != nil {
			return err
		}
	}
	return s.set(x, to)
}

// typeNamed guesses where no column could have the type, as with NULL's or a system variable's.
func typeNamed(p portable) sql.Type {
	ast, _ := sqlparser.Parse("create table t (c " + p.Type + ")")
	if create, ok := ast.(*sqlparser.DDL); ok && create.TableSpec != nil && len(create.TableSpec.Columns) == 1 {
		if t, err := types.ColumnTypeToType(&create.TableSpec.Columns[0].Type); err == nil {
			return t
		}
	}
	return types.ApproximateTypeFromValue(p.Value)
}

// setNamed names a statement, or with nil frees the name.
func (s *Session) setNamed(name string, st *parse.Statement) {
	if s.named[name] == st {
		return
	}
	s.noteChange(variable{name: name, prepared: true})
	s.keepVariable(variable{name: name, prepared: true}, st.Bytes())
	s.named[name] = st
	if st == nil {
		delete(s.named, name)
	}
}
