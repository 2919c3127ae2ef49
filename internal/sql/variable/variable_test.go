package variable

import (
	"runtime"
	"strings"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/workmem"
)

func TestANameDoesNotKeepTheStatementThatItWasCutFrom(t *testing.T) {
	s := NewSet(Config{Base: sql.NewBaseSession(), Context: sql.NewEmptyContext(), Memory: workmem.NewPool(1 << 20).NewAccount(func(bool) {}), OnChange: func() {}})
	statement := strings.Repeat("x", 32<<20)
	if err := s.Put(User(statement[:2]), NewValue(int64(1), types.Int64)); err != nil {
		t.Fatal(err)
	}
	heap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	with := heap()
	runtime.KeepAlive(statement)
	if freed := with - heap(); freed < 16<<20 {
		t.Errorf("only %d bytes were freed", freed)
	}
	runtime.KeepAlive(s)
}
