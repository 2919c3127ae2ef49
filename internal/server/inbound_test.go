package server_test

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/server"
	"github.com/varvedb/varve/internal/sql/inbound"
)

// arriving is a node whose database shop is moving in. Its importer is "a", its position 1, and its table t is empty.
type arriving struct {
	*testing.T
	*server.Process
	bucket *simstore.Memory
	root   client
}

func startArriving(t *testing.T) *arriving {
	a := &arriving{T: t, bucket: simstore.NewMemory()}
	a.takeOver()
	a.root.run(asStatement(inbound.Step{Verb: inbound.Begin, Successor: "a"}))
	a.root.run(asStatement(inbound.Step{Verb: inbound.Apply, Importer: "a", To: position(1), Definition: &inbound.Definition{Text: "CREATE TABLE t (n INT)"}}))
	return a
}

// takeOver starts a new node.
func (a *arriving) takeOver() {
	p, err := startWith(a.Context(), a.T, config(a.bucket, "127.0.0.1:0", ""))
	must(a.T, err)
	a.Process, a.root = p, logIn(a.T, p, "root", "")
	a.root.run("CREATE DATABASE IF NOT EXISTS shop; USE shop")
}

func position(offset uint32) inbound.Position { return inbound.Position{File: "log.1", Offset: offset} }

func asStatement(step inbound.Step) string {
	return string(step.Encode([]byte("ALTER DATABASE shop APPLY IMPORT '"))) + "'"
}

// insertion adds a row whose value is the position that it leads to.
func insertion(importer string, from, to uint32) inbound.Step {
	return inbound.Step{Verb: inbound.Apply, Importer: importer, From: position(from), To: position(to),
		Changes: []inbound.Change{{Table: "t", Flags: inbound.HasNew, Columns: 1, Images: inbound.AppendValue(nil, to)}}}
}

func (a *arriving) status(database string) (status inbound.Status) {
	must(a.T, json.Unmarshal([]byte(a.root.table("CALL varve.import_status('"+database+"')")), &status))
	return status
}

func TestAnImportStepNeitherRepeatsNorSkips(t *testing.T) {
	a := startArriving(t)
	a.root.run(asStatement(insertion("a", 1, 2)))
	a.root.refused(asStatement(insertion("a", 1, 2)), "50001")
	a.root.refused(asStatement(insertion("a", 3, 4)), "50001")
	a.root.refused(asStatement(inbound.Step{Verb: inbound.Open, Importer: "a", From: position(1)}), "50001")
	halfBad := insertion("a", 2, 3)
	halfBad.Changes = append(halfBad.Changes, inbound.Change{Table: "t", Flags: inbound.HasOld, Columns: 1, Images: inbound.AppendValue(nil, 99)})
	a.root.refused(asStatement(halfBad), "1032")
	a.root.expect("SELECT n FROM t", "2")
	if at := a.status("shop").Position; at != position(2) {
		t.Errorf("the position is %v", at)
	}

	const early = 8
	outcomes := make(chan error)
	for from := uint32(2 + early - 1); from >= 2; from-- {
		step, c := insertion("a", from, from+1), logIn(t, a.Process, "root", "")
		step.Early = true
		go func() {
			err := c.try(asStatement(step))
			for tries := 0; err != nil && tries < 20; tries++ { // on a starved machine it may lose patience
				err = c.try(asStatement(step))
			}
			outcomes <- err
		}()
	}
	for range early {
		must(t, <-outcomes)
	}
	a.root.expect("SELECT GROUP_CONCAT(n) FROM t", "2,3,4,5,6,7,8,9,10")
}

func TestOnlyItsImporterWritesToADatabaseThatIsMovingIn(t *testing.T) {
	a := startArriving(t)
	for range 2 {
		for _, write := range []string{"INSERT INTO t VALUES (1)", "INSERT INTO t VALUES (2)", "TRUNCATE t", "DROP TABLE t", "ALTER TABLE t START IMPORT 'x'", "CREATE VIEW v AS SELECT 1"} {
			a.root.refused(write, "3989")
		}
		a.Close()
		a.takeOver()
	}
	a.root.run("CREATE USER tenant; GRANT ALL ON shop.* TO tenant")
	logIn(t, a.Process, "tenant", "").refused(asStatement(insertion("a", 1, 2)), "1227")
	a.root.refused(asStatement(inbound.Step{Verb: inbound.Begin, Successor: "b"}), "50001")
	a.root.run(asStatement(inbound.Step{Verb: inbound.Claim, Importer: "a", Successor: "b"}))
	a.root.refused(asStatement(insertion("a", 1, 2)), "50001")
	a.root.run(asStatement(insertion("b", 1, 2)))
}

func TestImportedRowsCascadeAndFireNoTrigger(t *testing.T) {
	a := startArriving(t)
	step := inbound.Step{Verb: inbound.Apply, Importer: "a", From: position(1), To: position(1)}
	for _, text := range []string{
		"CREATE TABLE parent (id INT PRIMARY KEY)", "CREATE TABLE child (id INT REFERENCES parent (id) ON DELETE CASCADE)",
		"CREATE TRIGGER noted AFTER DELETE ON parent FOR EACH ROW INSERT INTO t VALUES (1)",
		"ALTER TABLE parent START IMPORT 'x'", "ALTER TABLE parent CANCEL IMPORT 'x'", // which refuse any other table that has a trigger
	} {
		step.Definition = &inbound.Definition{Text: text}
		a.root.run(asStatement(step))
	}
	one, two := inbound.AppendValue(nil, 1), inbound.AppendValue(nil, 2)
	step.Definition, step.Changes = nil, []inbound.Change{
		{Table: "parent", Flags: inbound.HasNew, Columns: 1, Images: slices.Concat(one, two)},
		{Table: "child", Flags: inbound.HasNew, Columns: 1, Images: slices.Concat(one, two)},
		{Table: "parent", Flags: inbound.HasOld, Columns: 1, Images: one},
		{Table: "parent", Flags: inbound.HasOld | inbound.NoCascades, Columns: 1, Images: two},
	}
	a.root.run(asStatement(step))
	a.root.expect("SELECT id FROM child UNION ALL SELECT n FROM t", "2")
}

func TestACutoverFencesImportersForGood(t *testing.T) {
	a := startArriving(t)
	a.root.run(asStatement(inbound.Step{Verb: inbound.Open, Importer: "a", From: position(1)}))
	a.root.run("INSERT INTO t VALUES (7)")
	for _, step := range []inbound.Step{insertion("a", 1, 2), insertion("", 1, 2), {Verb: inbound.Claim, Successor: "b"}} {
		a.root.refused(asStatement(step), "50001")
	}
	a.root.run("DROP TABLE t")
	a.root.refused(asStatement(inbound.Step{Verb: inbound.Begin, Successor: "b"}), "50001")
}

func TestACopyInheritsNoImport(t *testing.T) {
	a := startArriving(t)
	a.root.run("CALL varve.rename_database('shop', 'original'); CALL varve.branch('original', 'shop')")
	a.root.refused(asStatement(insertion("a", 1, 2)), "50001")
	a.root.run("INSERT INTO shop.t VALUES (1)")
	a.root.refused("INSERT INTO original.t VALUES (1)", "3989")
	a.root.run("DROP TABLE shop.t;" + asStatement(inbound.Step{Verb: inbound.Begin, Successor: "b"}))
	if at := a.status("shop").Position; at != (inbound.Position{}) {
		t.Errorf("the copy's own import begins at %v", at)
	}
}

func TestASourcesDefinitionsReachNoOtherDatabase(t *testing.T) {
	a := startArriving(t)
	a.root.run("CREATE DATABASE other; CREATE TABLE other.t (n INT)")
	for _, text := range []string{"DROP TABLE other.t", "TRUNCATE other.t", "DROP DATABASE other", "CREATE USER intruder", "DELETE FROM other.t", "CREATE TABLE u LIKE other.t",
		asStatement(inbound.Step{Verb: inbound.Open, Importer: "a", From: position(1)})} {
		a.root.refused(asStatement(inbound.Step{Verb: inbound.Apply, Importer: "a", From: position(1), To: position(2), Definition: &inbound.Definition{Text: text}}), "1044")
	}
}

func TestAMalformedImportStepIsRefused(t *testing.T) {
	a := startArriving(t)
	a.root.refused("ALTER DATABASE shop APPLY IMPORT 'AAAA'", "1210")
	for code, c := range map[string]inbound.Change{
		"1146": {Table: "none", Flags: inbound.HasNew, Columns: 1},
		"1535": {Table: "t", Flags: inbound.HasNew, Columns: 2},
		"1210": {Table: "t", Flags: inbound.HasNew, Columns: 1, Images: []byte{byte(inbound.Bytes), 9}},
		"1264": {Table: "t", Flags: inbound.HasNew, Columns: 1, Images: inbound.AppendValue(nil, 1<<40)},
	} {
		step := insertion("a", 1, 2)
		step.Changes = append(step.Changes, c)
		a.root.refused(asStatement(step), code)
	}
	a.root.expect("SELECT COUNT(*) FROM t", "0")
}
