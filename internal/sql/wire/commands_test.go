package wire_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"strings"
	"testing"

	"github.com/dolthub/vitess/go/mysql"

	"github.com/varvedb/varve/internal/sql/wire"
)

func TestAClientThatOffersNoFilesIsAskedForNone(t *testing.T) {
	r, root := withTable(t, wire.Config{})
	c := r.dialRaw()
	c.mustRun("begin")
	c.mustRun("insert into t values (3, 30)")
	c.expectReply(3948, "\x03load data local infile 'rows' into table t")
	c.mustRun("commit")
	root.expect("(1) (2) (3)", "select id from t")
}

// An empty packet ends a file, unless it only ends a message of the greatest length.
func TestAFileMayHaveAPacketOfTheGreatestLength(t *testing.T) {
	r := newRig(t, wire.Config{})
	root := r.dial("root@/d").must("create table w (a longtext)")
	c := r.dialRawWith(mysql.CapabilityClientLocalFiles)
	if got := c.command("\x03load data local infile 'rows' into table w"); string(got) != "\xfbrows" {
		t.Fatalf("got %q", got)
	}
	for i, body := range []string{strings.Repeat("x", mysql.MaxPacketSize), "", "y\nz\n", ""} {
		c.write(byte(2+i), []byte(body))
	}
	if got := c.read(); len(got) == 0 || got[0] != mysql.OKPacket {
		t.Fatalf("got %q", got)
	}
	root.expect("(1) (16777216)", "select length(a) from w order by 1")
}

func TestARowMayEndAnywhereNearThePacketsEnd(t *testing.T) {
	c := newRig(t, wire.Config{}).dial("root@/d")
	const lengthBytes = 4
	for _, size := range []int{mysql.MaxPacketSize - lengthBytes - 1, mysql.MaxPacketSize - lengthBytes, mysql.MaxPacketSize - lengthBytes + 1} {
		if got := c.run(fmt.Sprintf("select concat('a', repeat('b', %d), 'c')", size-2)); got != "(a"+strings.Repeat("b", size-2)+"c)" {
			t.Errorf("a value of %d bytes came as %d: %v", size, len(got)-2, c.lastErr)
		}
	}
}

func TestARefusedCommandLeavesTheConnectionOpen(t *testing.T) {
	c := newRig(t, wire.Config{}).dialRaw()
	for command, number := range map[string]uint16{
		"\x12" + strings.Repeat("\x00", 10): 1236, // COM_BINLOG_DUMP
		"\x1e" + strings.Repeat("\x00", 22): 1236, // COM_BINLOG_DUMP_GTID
		"\x04missing\x00":                   1146, // COM_FIELD_LIST
		"\x1b\x07\x00":                      1047, // COM_SET_OPTION
		"\xff":                              1047,
	} {
		c.expectReply(number, command)
		c.mustRun("set @next = 1")
	}
}

func TestABadPacketGetsAnErrorAndEndsTheConnection(t *testing.T) {
	r := newRig(t, wire.Config{})
	for sent, want := range map[string]uint16{
		packet(0, ""):                                1835,
		packet(0, comExecute+"\x01"):                 1835,
		packet(0, "\x0c\x01"):                        1835,
		packet(1, "\x0e"):                            1156,
		packet(0, "\x1c\x01\x00\x00\x00"):            1835,
		packet(0, "\x02"+strings.Repeat("d", 70000)): 1153,
	} {
		c := r.dialRaw()
		c.Write([]byte(sent))
		if got := c.read(); len(got) < 3 || got[0] != mysql.ErrPacket || binary.LittleEndian.Uint16(got[1:]) != want || c.read() != nil {
			t.Errorf("%.20q gave %q, want %d and the end", sent, got, want)
		}
	}
	s := r.greet(false)
	s.write(1, []byte("GET / HTTP/1.1"))
	if got := s.read(); !bytes.HasSuffix(got, []byte("Bad handshake")) {
		t.Errorf("a bad handshake gave %q", got)
	}
}

func TestNothingRunsAfterARelease(t *testing.T) {
	r, root := withTable(t, wire.Config{})
	for _, packets := range []string{
		packet(0, "\x03commit release") + packet(0, "\x03delete from d.t"),
		packet(0, "\x03commit release; delete from d.t"),
	} {
		c := r.dialRaw()
		c.command("\x1b\x00\x00") // COM_SET_OPTION, for several statements in a query
		c.Write([]byte(packets))
		if first, second := c.read(), c.read(); len(first) == 0 || first[0] != mysql.OKPacket || second != nil {
			t.Errorf("got %q and %q", first, second)
		}
		root.expect("(2)", "select count(*) from t")
	}
}

// These are MySQL 8.4's bytes.
func TestABinaryTimeLeavesOutItsLastZeros(t *testing.T) {
	c := newRig(t, wire.Config{}).dialRaw()
	for value, want := range map[string]string{
		"timestamp '2027-01-05 00:00:00'":   "\x04\xeb\x07\x01\x05",
		"timestamp '2027-01-05 01:00:00'":   "\x07\xeb\x07\x01\x05\x01\x00\x00",
		"timestamp '2027-01-05 00:00:00.1'": "\x0b\xeb\x07\x01\x05\x00\x00\x00\xa0\x86\x01\x00",
		"time '00:00:00'":                   "\x00",
		"time '-48:00:00'":                  "\x08\x01\x02\x00\x00\x00\x00\x00\x00",
	} {
		c.write(0, []byte(comExecute+c.prepare("select "+value)+withoutCursor))
		if packets, _ := c.readRows(); string(packets[len(packets)-1]) != "\x00\x00"+want {
			t.Errorf("%s gave %q", value, packets[len(packets)-1])
		}
	}
}
