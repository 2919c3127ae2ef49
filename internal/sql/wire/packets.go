package wire

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/dolthub/vitess/go/mysql"

	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/variable"
	"github.com/varvedb/varve/internal/tenant/quota"
)

// A message is one packet, or several of which all but the last have the greatest length:
//
//	| length uint24 | sequence number uint8 | body |
//
// The sequence number counts the packets of one exchange, in both directions.

const (
	headerBytes = 4
	inputBytes  = 4 << 10  // of a connection's own buffer. A message that fits is not copied.
	outputBytes = 32 << 10 // a reply is written to the socket whenever so much of it has gathered

	// A client that holds some of the budget may fall stallLimit behind slowestByte, so none can sit on it.
	stallLimit  = time.Minute
	slowestByte = 4 * time.Microsecond
)

var (
	errMalformed  = sqlerr.Code{Number: 1835, State: "HY000"}.New("Malformed communication packet")
	errOutOfOrder = sqlerr.Code{Number: 1156, State: "08S01"}.New("Got packets out of order")
)

// outputs are lent for the time of a reply, so that a connection that waits has none.
var outputs = sync.Pool{New: func() any { return new(make([]byte, 0, outputBytes+outputBytes/4)) }}

// payer is the session that a connection's traffic and memory are charged to.
type payer interface {
	CountTraffic(received, sent int)
	Sender() quota.Sender
	AwaitMemory(context.Context, func(context.Context) error) error
}

// packets frames a connection's messages. It is for one goroutine at a time.
type packets struct {
	conn     net.Conn // the socket, or TLS over it
	closed   context.Context
	payer    payer // nil until the client has logged in
	in       bufio.Reader
	out      []byte  // whole packets that have yet to be written, and the one that is being built
	lent     *[]byte // what out came from, or nil
	sequence byte    // of the next packet
	held     heldOutput
	// failed is why the connection cannot go on. An error may still be sent, unless it is a write that failed.
	failed      error
	writeFailed bool

	largest     int64 // see Config.LargestPacket
	reservation *quota.Reservation
	due         time.Time // when the client must have sent what the reservation is for
}

func newPackets(conn net.Conn, closed context.Context, budget *quota.Packets) packets {
	return packets{conn: conn, closed: closed, in: *bufio.NewReaderSize(conn, inputBytes), reservation: budget.NewReservation()}
}

// fail returns err. Unless that is nil, nothing more will be read.
func (p *packets) fail(err error) error {
	if p.failed == nil {
		p.failed = err
	}
	return err
}

// readHeader returns the length of the next packet.
func (p *packets) readHeader() (int, error) {
	header, err := p.in.Peek(headerBytes)
	if err != nil {
		return 0, p.fail(err)
	}
	size, expected := int(binary.LittleEndian.Uint32(header)&mysql.MaxPacketSize), p.sequence
	p.sequence = header[3] + 1
	if header[3] != expected {
		return 0, p.fail(errOutOfOrder)
	}
	p.in.Discard(headerBytes)
	if p.payer != nil {
		p.payer.CountTraffic(headerBytes+size, 0)
	}
	return size, nil
}

// readMessage returns the message whose first header has just been read. It is good until the next read.
// The connection already keeps so many bytes of earlier messages, and these count towards every limit.
func (p *packets) readMessage(size, kept int) ([]byte, error) {
	var pieces [][]byte
	for {
		kept += size
		if refusal := p.admit(size, kept); refusal != nil {
			return nil, p.refuse(refusal, size)
		}
		piece, err := p.readBody(size)
		switch {
		case err != nil:
			return nil, p.fail(err)
		case size == mysql.MaxPacketSize:
			pieces = append(pieces, piece)
		case pieces == nil:
			return piece, nil
		default:
			return bytes.Join(append(pieces, piece), nil), nil
		}
		if size, err = p.readHeader(); err != nil {
			return nil, err
		}
	}
}

func (p *packets) readBody(size int) ([]byte, error) {
	if size <= inputBytes {
		body, err := p.in.Peek(size)
		p.in.Discard(len(body))
		return body, err
	}
	body := make([]byte, size)
	_, err := io.ReadFull(&p.in, body)
	return body, err
}

// admit waits until there is memory for a packet, which brings what the connection keeps to total.
func (p *packets) admit(size, total int) error {
	if total > variable.MaxPacketBytes {
		return sqlerr.PacketTooLarge.New("Got a packet bigger than 'max_allowed_packet' bytes (%d)", variable.MaxPacketBytes)
	} else if p.largest > 0 && int64(total) > p.largest {
		return sqlerr.PacketTooLarge.New("Got a packet bigger than this node's --memory allows (%d bytes)", p.largest)
	} else if total <= quota.FreePacketBytes || size == 0 {
		return nil
	}
	left := time.Until(p.due)
	if !p.reservation.Held() {
		left = stallLimit
	}
	err := p.payer.AwaitMemory(p.closed, func(ctx context.Context) error { return p.reservation.Grow(ctx, p.payer.Sender(), int64(size)) })
	if err != nil {
		return err
	}
	p.due = time.Now().Add(left + time.Duration(size)*slowestByte)
	p.conn.SetReadDeadline(p.due)
	return nil
}

// release gives back the memory of every message that has been read.
func (p *packets) release() {
	if p.reservation.Held() {
		p.reservation.Release()
		p.conn.SetReadDeadline(time.Time{})
	}
}

// refuse is fail for a message of which a packet's header has just been read. It
// first skips the rest of the message, as the client reads nothing until it has sent that.
func (p *packets) refuse(refusal error, size int) error {
	p.release()
	p.conn.SetReadDeadline(time.Now().Add(stallLimit))
	for {
		_, err := p.in.Discard(size)
		if err != nil || size < mysql.MaxPacketSize {
			return p.fail(sqlerr.Translate(refusal))
		}
		if size, err = p.readHeader(); err != nil {
			return err
		}
	}
}

// beginPacket returns the output with room for a header. Append a body to that, and give it to endPacket.
// Until then the output is unchanged, so a body that cannot be finished is just dropped.
func (p *packets) beginPacket() []byte {
	if p.lent == nil {
		p.lent = outputs.Get().(*[]byte)
		p.out = *p.lent
	}
	return append(p.out, 0, 0, 0, 0)
}

// endPacket leaves any error for flush to return.
func (p *packets) endPacket(out []byte) {
	start := len(p.out)
	for ; len(out)-start-headerBytes >= mysql.MaxPacketSize; start = 0 {
		end := start + headerBytes + mysql.MaxPacketSize
		p.putHeader(out[start:], mysql.MaxPacketSize)
		p.write(out[:end])
		out = out[end-headerBytes:] // the next header overwrites what has been sent
	}
	p.putHeader(out[start:], len(out)-start-headerBytes)
	p.out = out
	if len(out) >= outputBytes && !p.held.active {
		p.flush()
	}
}

func (p *packets) putHeader(packet []byte, bodyBytes int) {
	binary.LittleEndian.PutUint32(packet, uint32(bodyBytes)|uint32(p.sequence)<<24)
	p.sequence++
}

func (p *packets) send(body ...byte) { p.endPacket(append(p.beginPacket(), body...)) }

// sendFrom sends a message piece by piece. If its body fails, so does the connection, as the client would take an error for more of the body.
func (p *packets) sendFrom(body io.Reader, size int) error {
	for more := true; more; {
		left := min(size, mysql.MaxPacketSize)
		size, more = size-left, left == mysql.MaxPacketSize
		p.out = p.beginPacket()
		p.putHeader(p.out[len(p.out)-headerBytes:], left)
		for left > 0 && !p.writeFailed {
			start, piece := len(p.out), min(left, outputBytes/8)
			p.out, left = slices.Grow(p.out, piece)[:start+piece], left-piece
			if _, err := io.ReadFull(body, p.out[start:]); err != nil {
				p.failed, p.writeFailed = err, true
			} else if len(p.out) >= outputBytes {
				p.write(p.out)
				p.out = p.out[:0]
			}
		}
	}
	return p.writeError()
}

func (p *packets) sendErrorPacket(e *mysql.SQLError) {
	out := binary.LittleEndian.AppendUint16(append(p.beginPacket(), mysql.ErrPacket), uint16(e.Num))
	p.endPacket(append(append(append(out, '#'), e.State...), e.Message...))
}

// flush writes all that has gathered. It returns an error if any write has ever failed.
func (p *packets) flush() error {
	if p.lent != nil {
		p.write(p.out)
		outputs.Put(p.lent) // as it was lent, even if out has outgrown it
		p.out, p.lent = nil, nil
	}
	return p.writeError()
}

func (p *packets) writeError() error {
	if p.writeFailed {
		return p.failed
	}
	return nil
}

func (p *packets) write(data []byte) {
	if p.writeFailed {
		return
	}
	if p.payer != nil {
		p.payer.CountTraffic(0, len(data))
	}
	_, err := p.conn.Write(data)
	p.writeFailed = p.fail(err) != nil
}
