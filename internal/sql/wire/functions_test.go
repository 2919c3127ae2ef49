package wire_test

import (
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

func TestAWriteOpensNoCursor(t *testing.T) {
	r, root := withTable(t, wire.Config{})
	root.must(bumpFunction)
	breakSpilling(t)
	c := r.dialRaw()
	c.expectReply(1041, comExecute+c.prepare("select repeat('x', 20000)")+withCursor)
	for _, write := range []string{"select repeat('x', 20000 * bump())", "delete from t where id = 2 returning repeat('x', 20000)"} {
		c.write(0, []byte(comExecute+c.prepare(write)+withCursor))
		if packets, _ := c.readRows(); len(packets) != 3 || len(packets[2]) < 20000 {
			t.Errorf("%s gave %.40q", write, packets)
		}
	}
	root.expect("(11)", "select v from t")
}

func breakSpilling(t *testing.T) {
	folders, _ := filepath.Glob(filepath.Dir(t.TempDir()) + "/*")
	for _, folder := range folders {
		if err := os.RemoveAll(folder); err != nil {
			t.Fatal(err)
		} else if err := os.WriteFile(folder, nil, 0o600); err != nil {
			t.Fatal(err)
		}
	}
}
