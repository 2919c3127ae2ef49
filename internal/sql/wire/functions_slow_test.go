//go:build slow

package wire_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/sql/wire"
)

func TestSlowDeepExpressionsInNestedFunctionsPayForTheirStack(t *testing.T) {
	c := newRig(t, wire.Config{}).dial("root@/d").must("create function f0() returns int return 0")
	for i := 1; i <= 60; i++ {
		c.must(fmt.Sprintf("create function f%d() returns int return f%d()%s", i, i-1, strings.Repeat("+1", 9000)))
	}
	c.expect("(18000)", "select f2()")
	c.expect("error 3170", "select f60()")
}
