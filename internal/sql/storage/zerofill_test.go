package storage_test

import (
	"testing"

	"github.com/varvedb/varve/internal/base/version"
)

func TestAFunctionCannotReturnAZerofillType(t *testing.T) {
	f, _ := newFixtureAt(t, version.Latest)
	f.expect("create function f() returns int(5) zerofill return 1", "error 1235")
	f.expect("create function f() returns decimal(5,2) zerofill return 1", "error 1235")
	f.exec("create function f(n int(5) zerofill) returns int unsigned return n")
}
