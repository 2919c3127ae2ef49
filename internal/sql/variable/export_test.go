package variable

import (
	"bytes"
	"encoding/gob"
	"slices"
	"strconv"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/sqlmode"
)

// An earlier build stops at a statement that it cannot parse, and is not sent the rest again.
func TestAStatementThatAnOlderNodeCannotParseCostsItNoVariable(t *testing.T) {
	Define()
	base := sql.NewBaseSession()
	s := NewSet(Config{Base: base, Context: sql.NewContext(t.Context(), sql.WithSession(base)), OnChange: func() {}})
	s.Start(sql.Collation_Unspecified, false)
	s.exported = true
	const count = 20
	for i := range count {
		st, err := parse.Prepare("select 1", s.Parser)
		if err != nil {
			t.Fatal(err)
		}
		s.prepared[strconv.Itoa(i)] = st
		s.noteChange(Name{name: strconv.Itoa(i), prepared: true})
		s.noteChange(User(strconv.Itoa(i)))
	}
	var all []portable
	if err := gob.NewDecoder(bytes.NewReader(s.Export())).Decode(&all); err != nil {
		t.Fatal(err)
	}
	defines := func(p portable) bool { return p.Prepared && p.Value != nil }
	if first := slices.IndexFunc(all, defines); first != 2*count {
		t.Errorf("%d entries come before the first statement, but every variable must, and the end of every name's old statement", first)
	}
}

var sqlModeName = System(sql.SqlModeSessionVar)

func newExportedSet(t *testing.T) *Set {
	Define()
	base := sql.NewBaseSession()
	s := NewSet(Config{Base: base, Context: sql.NewContext(t.Context(), sql.WithSession(base)), Exported: true, OnChange: func() {}})
	s.Start(sql.Collation_Unspecified, false)
	return s
}

func TestAModeKeepsItsTextAndItsMeaningOnAnotherNode(t *testing.T) {
	for _, mode := range []string{"NO_ENGINE_SUBSTITUTION,STRICT_TRANS_TABLES", sqlmode.EarlierDefault} {
		s, sender := newExportedSet(t), newExportedSet(t)
		sender.Put(sqlModeName, Value{v: mode})
		p := sender.portable(sqlModeName)
		err := s.importOne(t.Context(), p)
		if inForce, _ := s.GetSystem(s.ctx, "sql_mode"); err != nil || inForce != mode || s.portable(sqlModeName).Value != mode {
			t.Errorf("%s: it is %v, and acts as %v (%v)", mode, s.Get(sqlModeName).v, inForce, err)
		}
	}
}
