package main

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"time"

	"github.com/go-sql-driver/mysql"
)

// This is as much of MySQL's replication protocol as the load's tables need. The driver logs in, and then lends its socket.

var le = binary.LittleEndian

const (
	queryEvent, rotateEvent, xidEvent, tableMapEvent = 2, 4, 16, 19
	writeEvent, updateEvent, deleteEvent, gtidEvent  = 30, 31, 32, 33

	intColumn, bigintColumn, varcharColumn, decimalColumn, blobColumn = 3, 8, 15, 246, 252
)

// A position is the place after a commit, in both of the ways that a reader can name it.
type position struct {
	source []byte
	commit int64
	file   string
	offset uint32
}

// request is COM_BINLOG_DUMP or COM_BINLOG_DUMP_GTID. Unless it waits, the stream ends at the latest commit.
func (p position) request(byFile, waits bool) []byte {
	flagsAndServer := []byte{1, 0, 7, 0, 0, 0}
	if waits {
		flagsAndServer[0] = 0
	}
	if byFile && p.file != "" {
		return append(append(le.AppendUint32([]byte{0x12}, p.offset), flagsAndServer...), p.file...)
	}
	set := append(le.AppendUint64(nil, 1), p.source...)
	set = le.AppendUint64(le.AppendUint64(le.AppendUint64(set, 1), 1), uint64(p.commit+1))
	out := le.AppendUint64(le.AppendUint32(append([]byte{0x1e}, flagsAndServer...), 0), 4)
	return append(le.AppendUint32(out, uint32(len(set))), set...)
}

// A loggedCommit is one transaction or change of schema.
type loggedCommit struct {
	position
	time    int64
	digest  uint32 // of its events, without their offsets
	ddl     string
	changes []rowChange
}

// A rowChange lacks one of its rows if it is an insert or a delete.
type rowChange struct {
	table         string
	types         []byte
	before, after []string
}

type stream struct {
	socket net.Conn
	in     *bufio.Reader
	wanted func(table string) bool

	file            string
	table           string // these are of the last table map
	types, metadata []byte
}

var (
	errCaughtUp = errors.New("the stream has ended")
	errChecksum = errors.New("an event has the wrong checksum")
)

func openStream(socket net.Conn, request []byte, wanted func(string) bool) (*stream, error) {
	_, err := socket.Write(append(le.AppendUint32(nil, uint32(len(request))), request...))
	return &stream{socket: socket, in: bufio.NewReader(socket), wanted: wanted}, err
}

func (s *stream) event() (kind byte, end uint32, body []byte, _ error) {
	const fullPacket = 1<<24 - 1
	var packet []byte
	for size := fullPacket; size == fullPacket; {
		s.socket.SetReadDeadline(time.Now().Add(20 * time.Second)) // which outlasts a pause, to hear what the node says as it wakes
		var header [4]byte
		if _, err := io.ReadFull(s.in, header[:]); err != nil {
			return 0, 0, nil, err
		}
		size = int(le.Uint32(header[:]) & fullPacket)
		packet = append(packet, make([]byte, size)...)
		if _, err := io.ReadFull(s.in, packet[len(packet)-size:]); err != nil {
			return 0, 0, nil, err
		}
	}
	switch sum := len(packet) - 4; {
	case packet[0] == 0xfe:
		return 0, 0, nil, errCaughtUp
	case packet[0] == 0xff:
		return 0, 0, nil, &mysql.MySQLError{Number: le.Uint16(packet[1:]), Message: string(packet[9:])}
	case crc32.ChecksumIEEE(packet[1:sum]) != le.Uint32(packet[sum:]):
		return 0, 0, nil, errChecksum
	default:
		return packet[5], le.Uint32(packet[14:]), packet[20:sum], nil
	}
}

// next returns the next whole commit.
func (s *stream) next() (c loggedCommit, _ error) {
	for open := false; ; {
		kind, end, body, err := s.event()
		if err != nil {
			return c, err
		}
		switch kind {
		case gtidEvent:
			c.source, c.commit, c.time = body[1:17], int64(le.Uint64(body[17:])), int64(le.Uint64(body[42:])&(1<<56-1))
		case queryEvent:
			if text := string(body[13+int(le.Uint16(body[11:]))+int(body[8])+1:]); text == "BEGIN" {
				open = true
			} else {
				c.ddl = text
			}
		case tableMapEvent:
			r := cursor(body[8:])
			r.take(r.number(1) + 1)
			s.table = string(r.take(r.number(1)))
			r.take(1)
			s.types = r.take(r.number(1))
			s.metadata = r.take(r.number(1))
		case writeEvent, updateEvent, deleteEvent:
			c.changes = append(c.changes, s.changes(kind, body)...)
		case xidEvent:
			open = false
		case rotateEvent:
			s.file = string(body[8:])
			continue
		default:
			continue
		}
		c.digest = crc32.Update(c.digest, crc32.IEEETable, body)
		if kind != gtidEvent && !open {
			c.file, c.offset = s.file, end
			return c, nil
		}
	}
}

func (s *stream) changes(kind byte, body []byte) (all []rowChange) {
	bitmap := (len(s.types) + 7) / 8
	r := cursor(body[11+bitmap:])
	if kind == updateEvent {
		r.take(bitmap)
	}
	for len(r) > 0 && s.wanted(s.table) {
		c := rowChange{table: s.table, types: s.types}
		if kind != writeEvent {
			c.before = s.row(&r)
		}
		if kind != deleteEvent {
			c.after = s.row(&r)
		}
		all = append(all, c)
	}
	return all
}

// row returns the cells as a query would.
func (s *stream) row(r *cursor) (cells []string) {
	nulls, metadata := r.take((len(s.types)+7)/8), cursor(s.metadata)
	for i, typ := range s.types {
		prefix := 0
		switch typ {
		case blobColumn:
			prefix = metadata.number(1)
		case varcharColumn:
			prefix = 1 + min(metadata.number(2)/256, 1)
		case decimalColumn:
			metadata.take(2)
		}
		switch {
		case nulls[i/8]>>(i%8)&1 == 1:
			cells = append(cells, "NULL")
		case typ == intColumn:
			cells = append(cells, fmt.Sprint(int32(r.number(4))))
		case typ == bigintColumn:
			cells = append(cells, fmt.Sprint(r.number(8)))
		case typ == decimalColumn: // the load has only DECIMAL(20), with ids in it: a byte for the sign, and two groups of nine digits
			groups := binary.BigEndian.Uint64(r.take(9)[1:])
			cells = append(cells, fmt.Sprint(groups>>32*1e9+groups%(1<<32)))
		default:
			cells = append(cells, string(r.take(r.number(prefix))))
		}
	}
	return cells
}

type cursor []byte

func (c *cursor) take(n int) (taken []byte) {
	taken, *c = (*c)[:n], (*c)[n:]
	return taken
}

func (c *cursor) number(size int) int {
	var padded [8]byte
	copy(padded[:], c.take(size))
	return int(le.Uint64(padded[:]))
}
