package wire_test

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"

	"github.com/varvedb/varve/internal/sql/wire"
)

const bumpFunction = "create function bump() returns int begin update t set v = v + 1 where id = 1; return 1; end"

func TestAQueryThatTurnsOutToWriteRunsOnceBehindHeldReplies(t *testing.T) {
	r, root := withTable(t, wire.Config{})
	root.must(bumpFunction)
	c := r.dial("root@/d?multiStatements=true")
	c.must("begin; update t set v = 0 where id = 1; select bump(); set @x = bump(); commit", "begin; select v from t; select bump(); rollback")
	c.expect("(8)", "select bump() + ?", 7)
	root.expect("(3)", "select v from t where id = 1")
}

func TestACursorThatFailsAfterAWriteDoesNotDenyIt(t *testing.T) {
	r, root := withTable(t, wire.Config{})
	root.must(bumpFunction)
	folders, _ := filepath.Glob(filepath.Dir(t.TempDir()) + "/*")
	for _, folder := range folders { // so that nothing can spill
		if err := os.RemoveAll(folder); err != nil {
			t.Fatal(err)
		} else if err := os.WriteFile(folder, nil, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	c := r.dialRaw()
	for item, want := range map[string]uint16{"1": 1041, "bump()": 1105} {
		reply := c.command(comExecute + c.prepare("select repeat('x', 20000), "+item) + withCursor)
		if len(reply) < 3 || binary.LittleEndian.Uint16(reply[1:]) != want {
			t.Errorf("with %s: %q", item, reply)
		}
	}
	root.expect("(11)", "select v from t where id = 1")
}
