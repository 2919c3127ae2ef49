// Package binlog turns commits into the events of MySQL's binary log, in row format with full images. It does no I/O.
//
// Invariant: the length of each event of a commit depends only on the commit's record, in this release
// and in every later one. Clients keep offsets, and an offset is a sum of those lengths.
package binlog

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/dolthub/vitess/go/mysql"

	"github.com/varvedb/varve/internal/base"
)

// Event is
//
//	| seconds uint32 | type | server ID uint32 | length uint32 | offset of its end uint32 | flags uint16 | body | CRC-32 |
//
// The offset and the checksum are left to Seal, as they depend on the file that a client is reading. Until
// then, the offset is endsCommit in the last event of a commit, and otherwise zero.
type Event []byte

const (
	typeAt, lengthAt, offsetAt, flagsAt = 4, 9, 13, 17
	headerBytes, checksumBytes          = 19, 4

	endsCommit = 1
)

// The types of event.
const (
	queryEvent      = 2
	xidEvent        = 16
	tableMapEvent   = 19
	writeRowsEvent  = 30
	updateRowsEvent = 31
	deleteRowsEvent = 32
	gtidEvent       = 33
)

var le = binary.LittleEndian

// Cut returns the first of some whole events, and the others.
func Cut(events []byte) (first Event, rest []byte) {
	length := le.Uint32(events[lengthAt:])
	return events[:length], events[length:]
}

// EndsCommit is for an event that has not been sealed.
func (e Event) EndsCommit() bool { return e[offsetAt] == endsCommit }

// Attribute says which Source a commit is from, if this is the event that has its GTID. It is for an event that has not been sealed.
func (e Event) Attribute(s Source) {
	if e[typeAt] == gtidEvent {
		copy(e[headerBytes+1:], s[:])
	}
}

// Seal completes an event that ends at an offset in its file, or at zero if it is in no file.
func (e Event) Seal(end uint64) Event {
	le.PutUint32(e[offsetAt:], uint32(end))
	le.PutUint32(e[len(e)-checksumBytes:], crc32.ChecksumIEEE(e[:len(e)-checksumBytes]))
	return e
}

// serverVersion is the MySQL whose events these are.
const serverVersion = 80033

var format = mysql.BinlogFormat{
	FormatVersion: 4, ServerVersion: "8.0.33-Varve", HeaderLength: headerBytes, ChecksumAlgorithm: mysql.BinlogChecksumAlgCRC32,
	HeaderSizes: []byte{0, 13, 0, 8, 0, 0, 0, 0, 4, 0, 4, 0, 0, 0, 98, 0, 4, 26, 8, 0, 0, 0, 8, 8, 8, 2, 0, 0, 0, 10, 10, 10, 42, 42, 0, 18, 52, 0, 10, 40, 0},
}

func (f File) metadata() mysql.BinlogEventMetadata {
	return mysql.BinlogEventMetadata{ServerID: f.Source.ServerID()}
}

// Header returns the events with which a file begins: its format, and the GTIDs before it.
func (f File) Header(now base.Timestamp) (description, previous Event) {
	gtids, err := mysql.ParseMysql56GTIDSet(f.GTIDs())
	if err != nil {
		panic("binlog: " + err.Error())
	}
	// The library would also put the time in the description's body, where it means that the server has restarted.
	return dated(mysql.NewFormatDescriptionEvent(format, f.metadata()), now),
		dated(mysql.NewPreviousGtidsEvent(format, f.metadata(), gtids.(mysql.Mysql56GTIDSet)), now)
}

// Rotation returns the event that ends the file before f.
func (f File) Rotation(now base.Timestamp) Event {
	return dated(mysql.NewRotateEvent(format, f.metadata(), FirstOffset, f.String()), now)
}

// Greeting returns the sealed event that tells a client where it begins. It precedes the
// description, and so has a checksum only if the client has said that it expects one.
func (f File) Greeting(offset uint64, checksum bool) Event {
	e := Event(mysql.NewRotateEvent(format, f.metadata(), offset, f.String()).Bytes())
	e[flagsAt] = mysql.FlagLogEventArtificial
	if checksum {
		return e.Seal(0)
	}
	le.PutUint32(e[lengthAt:], uint32(len(e)-checksumBytes))
	return e[:len(e)-checksumBytes]
}

// Heartbeat returns the sealed event that tells a client that it has all there is.
func (f File) Heartbeat(offset uint64) Event {
	return Event(mysql.NewHeartbeatEventWithLogFile(format, f.metadata(), f.String()).Bytes()).Seal(offset)
}

func dated(e mysql.BinlogEvent, at base.Timestamp) Event {
	le.PutUint32(e.Bytes(), seconds(at))
	return e.Bytes()
}

func seconds(at base.Timestamp) uint32 { return uint32(at / 1e6) }

// appendLittle and appendBig append the low bytes of a number.
func appendLittle(dst []byte, n uint64, bytes int) []byte {
	return le.AppendUint64(dst, n)[:len(dst)+bytes]
}

func appendBig(dst []byte, n uint64, bytes int) []byte {
	return binary.BigEndian.AppendUint64(dst, n<<(64-8*bytes))[:len(dst)+bytes]
}

// appendPacked appends one of the protocol's integers of variable length.
func appendPacked(dst []byte, n int) []byte {
	switch {
	case n < 251:
		return append(dst, byte(n))
	case n < 1<<16:
		return appendLittle(append(dst, 0xfc), uint64(n), 2)
	case n < 1<<24:
		return appendLittle(append(dst, 0xfd), uint64(n), 3)
	}
	return le.AppendUint64(append(dst, 0xfe), uint64(n))
}

func appendCounted[T string | []byte](dst []byte, s T) []byte {
	return append(appendPacked(dst, len(s)), s...)
}

// appendShort appends text of up to 255 bytes.
func appendShort(dst []byte, s string) []byte { return append(append(dst, byte(len(s))), s...) }
