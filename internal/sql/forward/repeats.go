package forward

import (
	"bytes"
	"fmt"

	"github.com/varvedb/varve/internal/base/codec"
	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/cluster/rpc"
)

// Most of a frame is the same as in some earlier frame of its link: the statement, the columns, the database's name.
// Bytes that cross zones are paid for, so such a field is sent once, and afterwards by its number, as HPACK sends a header.
// One byte comes before the field:
//
//	0               the field follows
//	1 + n           it follows, and the receiver is to keep it as number n
//	1 + kept + n    it is number n
//
// The sender chooses the numbers. So it may forget them at any time, and must if the receiver may have skipped a frame.

const (
	kept = 32
	// longestKept and kept bound a link's memory. An application's usual fields take a few KB in all.
	longestKept = 2 << 10
)

// repeats has the fields that have gone one way on a link. If it is nil, fields are sent whole and with no byte before them.
type repeats struct {
	fields [kept][]byte
	next   int // the sender's number for the next new field
}

// repeatsWith returns those of the two directions.
func repeatsWith(peer rpc.ID) (requests, replies *repeats) {
	if !peer.Supports(version.Release050) {
		return nil, nil
	}
	return new(repeats), new(repeats)
}

func (known *repeats) forget() {
	if known != nil {
		*known = repeats{}
	}
}

// repeatable appends a field that is likely to be sent again.
func (f frame) repeatable(known *repeats, appendField func(frame) frame) frame {
	if known == nil {
		return appendField(f)
	}
	mark := len(f)
	f = appendField(append(f, 0))
	field := f[mark+1:]
	if len(field) > longestKept {
		return f
	}
	for n := range known.fields {
		if bytes.Equal(known.fields[n], field) {
			return append(f[:mark], byte(1+kept+n))
		}
	}
	f[mark], known.fields[known.next] = byte(1+known.next), bytes.Clone(field)
	known.next = (known.next + 1) % kept
	return f
}

// repeatable reads such a field. readField must take its bytes from r.
func (r reader) repeatable(readField func()) {
	if r.known == nil {
		readField()
		return
	}
	mark, after := int(r.Byte()), *r.Reader
	switch {
	case mark == 0:
		readField()
	case mark <= kept:
		readField()
		if length := after.Len() - r.Len(); length > longestKept {
			r.Fail(fmt.Errorf("a field of %d bytes is too long to keep", length))
		} else {
			r.known.fields[mark-1] = bytes.Clone(after.Take(length))
		}
	case mark > 2*kept || r.known.fields[mark-1-kept] == nil:
		r.Fail(fmt.Errorf("field %d has not been sent", mark-1-kept))
	default:
		*r.Reader = *codec.NewReader(r.known.fields[mark-1-kept])
		readField()
		if err := r.Finish(); err != nil {
			after.Fail(err)
		}
		*r.Reader = after
	}
}
