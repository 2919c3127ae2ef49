package exec

import (
	"math"

	"github.com/varvedb/varve/internal/base/codec"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/spill"
	"github.com/varvedb/varve/internal/sql/value"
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

func rowBytes(row []value.Value) (bytes int64) {
	const cellBytes = 24 // a Value, and the slack in the slice that holds it
	for _, v := range row {
		switch _, _, isSmall := v.Scaled(); {
		case v.Form() == value.FormBytes:
			bytes += int64(len(v.Bytes()))
		case v.Form() > value.FormBytes, v.Form() == value.FormDecimal && !isSmall:
			bytes += expr.ValueBytes(v)
		}
	}
	return bytes + cellBytes*int64(len(row))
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

func (s *scratch) pack(dst []byte, values []value.Value) []byte {
	for _, v := range values {
		dst = s.packer.Append(dst, v)
	}
	return dst
}

func (s *scratch) unpack(dst []value.Value, data []byte) ([]value.Value, error) {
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
