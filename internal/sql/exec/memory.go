package exec

import (
	"math"

	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/codec"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/spill"
	"github.com/varvedb/varve/internal/sql/workmem"
)

// Session is what the executor needs of a sql.Context's session.
type Session interface {
	Memory() *workmem.Account
	// OperatorBytes is how much one operator may hold before it spills. It is 0 if there is nowhere to spill.
	OperatorBytes() int64
	// CreateSpillFile returns an empty file.
	CreateSpillFile() (*spill.File, error)
	// Trips returns how often the session has waited for the store.
	Trips() int64
}

func (x *execution) trips() int64 {
	if x.session == nil {
		return 0
	}
	return x.session.Trips()
}

// operatorBytes is the most that an operator which can spill holds.
func (x *execution) operatorBytes() int64 {
	if x.session == nil || x.session.OperatorBytes() == 0 {
		return math.MaxInt64
	}
	return x.session.OperatorBytes()
}

const (
	// An operator waits for this much, if it must. With less, spilling would make no headway.
	leastOperatorBytes = 1 << 20
	// reserveBytes is asked for beyond each need, so that most rows need not ask.
	reserveBytes = 4 << 10
)

// charge is the memory that one structure holds.
type charge struct {
	x              *execution
	used, reserved int64
}

// tryAdd charges for more bytes, or reports that it is time to spill.
func (c *charge) tryAdd(bytes int64) (fits bool, err error) {
	limit, need := c.x.operatorBytes(), c.used+bytes
	if need > limit {
		return false, nil
	}
	if need > c.reserved && need > leastOperatorBytes && limit < math.MaxInt64 {
		more := need - c.reserved + reserveBytes
		if !c.x.session.Memory().TryHold(more) {
			return false, nil
		}
		c.reserved += more
	}
	return true, c.add(bytes)
}

// add charges for more bytes, or for fewer if that is negative. It waits for room.
func (c *charge) add(bytes int64) error {
	if need := c.used + bytes; need > c.reserved && c.x.session != nil {
		more := need - c.reserved + reserveBytes
		if err := c.x.session.Memory().Hold(c.x.Ctx, more); err != nil {
			return err
		}
		c.reserved += more
	}
	c.used += bytes
	return nil
}

func (c *charge) release() {
	if c.reserved > 0 {
		c.x.session.Memory().Release(c.reserved)
	}
	c.used, c.reserved = 0, 0
}

const (
	// cellBytes is an interface, the small value or header that it points to, and the slack in its slice.
	cellBytes = 40
	// hashEntryBytes is a string's entry in a map that is not full.
	hashEntryBytes = 64
	// unaffordable is the size of what must not be kept at any price.
	unaffordable = math.MaxInt64 >> 20
)

func rowBytes(row []any) (bytes int64) {
	for _, v := range row {
		addValueBytes(&bytes, v)
	}
	return bytes
}

// addValueBytes counts a value as it will be when written out. A JSON document may share
// its parts, and so be far larger than the memory that it takes until then.
func addValueBytes(bytes *int64, v any) {
	const lazyBytes, mostBytes = 160, 4 * row.MaxValueBytes
	*bytes += cellBytes
	switch v := v.(type) {
	case string:
		*bytes += int64(len(v))
	case []byte:
		*bytes += int64(len(v))
	case types.JSONDocument:
		addValueBytes(bytes, v.Val)
	case []any:
		for i := 0; i < len(v) && *bytes <= mostBytes; i++ {
			addValueBytes(bytes, v[i])
		}
	case map[string]any:
		for name, member := range v {
			if *bytes <= mostBytes {
				*bytes += hashEntryBytes + int64(len(name))
				addValueBytes(bytes, member)
			}
		}
	case types.GeometryValue:
		*bytes += int64(len(v.Serialize()))
	case interface{ MaxByteLength() int64 }:
		*bytes += lazyBytes
	}
	if *bytes > mostBytes {
		*bytes = unaffordable
	}
}

// scratch is one structure's spill file, which is made on first use.
type scratch struct {
	file   *spill.File
	packer row.Packer
}

func (s *scratch) write(x *execution, data []byte) (_ spill.Block, err error) {
	if s.file == nil {
		s.file, err = x.session.CreateSpillFile()
	}
	if err != nil {
		return spill.Block{}, err
	}
	return s.file.Append(data)
}

func (s *scratch) pack(dst []byte, values []any) []byte {
	for _, v := range values {
		dst = s.packer.Append(dst, v)
	}
	return dst
}

func (s *scratch) unpack(dst []any, data []byte) ([]any, error) {
	in := codec.NewReader(data)
	for in.Len() > 0 && in.Err() == nil {
		dst = append(dst, s.packer.Read(in))
	}
	return dst, in.Err()
}

func (s *scratch) close() {
	s.file.Close()
	*s = scratch{}
}
