package procedure

import (
	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/value"
)

const (
	smallBytes    = 512              // the largest value that is not charged for
	freeVariables = 64               // how many variables a call may have in scope before they are charged for
	variableBytes = 256 + smallBytes // what each further one takes, with room for a small value
)

// ChargeFor returns the working memory that a variable takes for a value. A small value takes none, so that a handler
// can set a flag or a message after memory has run out. A call that has many variables pays for those in reserve.
func ChargeFor(v value.Value) int64 {
	if bytes := expr.ValueBytes(v); bytes > smallBytes {
		return bytes
	}
	return 0
}

// memory is what one call holds of its session's working memory: for its variables, its open cursors and its last result set.
type memory struct {
	host      Host
	liveBytes int64
	// floorBytes is what was live at the last retry point, which keeps those values after they have been replaced.
	floorBytes int64
	heldBytes  int64 // the greater of the two
}

// replace waits until the call may keep something in place of something else.
func (m *memory) replace(ctx *sql.Context, oldBytes, newBytes int64) error {
	if more := m.liveBytes + newBytes - oldBytes - m.heldBytes; more > 0 {
		if err := m.host.Hold(ctx, more); err != nil {
			return err
		}
		m.heldBytes += more
	}
	m.drop(oldBytes - newBytes)
	return nil
}

// reserve charges for a variable that has just been declared in s, unless there are only a few.
func (m *memory) reserve(ctx *sql.Context, s *scope) error {
	count := 0
	for outer := s; outer != nil; outer = outer.outer {
		count += len(outer.variables)
	}
	if count <= freeVariables {
		return nil
	}
	err := m.replace(ctx, 0, variableBytes)
	if err == nil {
		s.reservedBytes += variableBytes
	}
	return err
}

func (m *memory) drop(bytes int64) {
	m.liveBytes -= bytes
	if spare := m.heldBytes - max(m.liveBytes, m.floorBytes); spare > 0 {
		m.host.Release(spare)
		m.heldBytes -= spare
	}
}

func (m *memory) close() {
	m.floorBytes = 0
	m.drop(m.liveBytes)
}

// bytes returns the size of what a scope itself has declared.
func (s *scope) bytes() int64 {
	bytes := s.reservedBytes
	for _, v := range s.variables {
		bytes += v.bytes
	}
	for _, found := range s.cursors {
		if found.rest != nil {
			bytes += found.rest.Bytes
		}
	}
	return bytes
}
