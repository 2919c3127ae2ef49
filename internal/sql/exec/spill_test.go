package exec

import (
	"errors"
	"fmt"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/spill"
	"github.com/varvedb/varve/internal/sql/value"
	"github.com/varvedb/varve/internal/sql/workmem"
)

// smallSession spills after a few rows.
type smallSession struct {
	Session
	account *workmem.Account
	dir     *spill.Dir
	files   []*spill.File
}

func (s *smallSession) Memory() *workmem.Account { return s.account }
func (s *smallSession) OperatorBytes() int64     { return 64 << 10 }
func (s *smallSession) Trips() int64             { return 0 }

func (s *smallSession) CreateSpillFile() (*spill.File, error) {
	f, err := s.dir.Create("d")
	s.files = append(s.files, f)
	return f, err
}

// structures each take rows, and then read them all.
var structures = map[string]func(*execution) (add func(key []byte, row []value.Value) error, read func() error){
	"sorter": func(x *execution) (func([]byte, []value.Value) error, func() error) {
		s := newSorter(x, 1)
		return s.add, func() error { return s.each(func([]byte, []value.Value) error { return nil }) }
	},
	"rows": func(x *execution) (func([]byte, []value.Value) error, func() error) {
		r := newRows(x, 1)
		return func(_ []byte, row []value.Value) error { return r.Add(row) }, func() error { return r.Each(func([]value.Value) error { return nil }) }
	},
	"keyed rows": func(x *execution) (func([]byte, []value.Value) error, func() error) {
		k := newKeyedRows(x, 1)
		return k.add, k.seal
	},
	"key set": func(x *execution) (func([]byte, []value.Value) error, func() error) {
		s := newKeySet(x)
		add := func(key []byte, row []value.Value) error {
			_, err := s.admit(key, row)
			return err
		}
		return add, func() error { return s.finish(true, func([]byte, []value.Value) error { return nil }) }
	},
}

func TestSpillingAndItsFailures(t *testing.T) {
	const rows, memoryBytes = 40_000, 1 << 20 // which they would fill several times
	for name, structure := range structures {
		for _, c := range []struct {
			diskBytes int64
			loseDisk  bool
			want      error
		}{{1 << 30, false, nil}, {10 << 10, false, spill.ErrFull}, {1 << 30, true, spill.ErrFailed}} {
			s := &smallSession{account: workmem.NewPool(memoryBytes).NewAccount(nil), dir: spill.Open(t.TempDir(), c.diskBytes)}
			add, read := structure(&execution{Env: &expr.Env{Ctx: sql.NewEmptyContext()}, session: s})
			var err error
			for i := 0; i < rows && err == nil; i++ {
				err = add(fmt.Append(nil, i*7919%rows), []value.Value{value.Text(fmt.Sprintf("%60d", i))})
			}
			if c.loseDisk {
				s.files[0].Close()
			}
			if err == nil {
				err = read()
			}
			if !errors.Is(err, c.want) {
				t.Errorf("%s: got %v, want %v", name, err, c.want)
			}
		}
	}
}
