package wire_test

import (
	"bytes"
	"encoding/binary"
	"math"
	"testing"

	"github.com/dolthub/vitess/go/mysql"

	"github.com/varvedb/varve/internal/sql/wire"
)

// BenchmarkPoint has a client that allocates nothing, so all that it counts is the server's.
func BenchmarkPoint(b *testing.B) {
	r, _ := withTable(b, wire.Config{})
	c := r.dialRaw()
	for _, kind := range [][2]string{
		{"ping", "\x0e"},
		{"set", "\x03set @a = 1"},
		{"text", "\x03select id, v from t where id = 1"},
		{"prepared", comExecute + c.prepare("select id, v from t where id = ?") + withoutCursor + "\x00\x01\x01\x00\x01"},
	} {
		b.Run(kind[0], func(b *testing.B) {
			b.ReportAllocs()
			command, reply := []byte(packet(0, kind[1])), make([]byte, 1024)
			for b.Loop() {
				c.Write(command)
				n, err := c.Read(reply)
				ends := binary.LittleEndian.Uint16(reply[max(n-4, 0):]) == mysql.ServerStatusAutocommit
				if err != nil || !ends || reply[4] == mysql.ErrPacket {
					b.Fatalf("the reply is not one whole write: %q, %v", reply[:n], err)
				}
			}
		})
	}
}

// exchange allocates nothing. It reads until the reply ends with a status, and no warnings.
func (c *rawClient) exchange(command, reply []byte) {
	c.Write(command)
	for n := 0; n < 11 || !bytes.HasSuffix(reply[:n], []byte("Warnings: 0")) && !endsWithStatus(reply[:n]); {
		more, err := c.Read(reply[n:])
		n += more
		if err != nil || n > 4 && reply[4] == mysql.ErrPacket {
			c.t.Fatalf("%q was answered %q, %v", command, reply[:n], err)
		}
	}
}

func endsWithStatus(reply []byte) bool {
	return binary.LittleEndian.Uint32(reply[len(reply)-4:])&^mysql.ServerInTransaction == mysql.ServerStatusAutocommit
}

// The count is the whole process's, so it is taken from the run that background work has disturbed least.
func TestPointStatementsAllocateLittle(t *testing.T) {
	if testing.Short() {
		t.Skip("make race is short, and the detector changes the counts; make test has the real ones")
	}
	r := newRig(t, wire.Config{})
	r.dial("root@/d").must("create table photos (id bigint primary key, title varchar(80), sold bigint not null)",
		"create table licences (id bigint primary key, photo bigint, key (photo))", "insert into photos values (1, 'fern', 1000)",
		"create procedure sell(p bigint, n bigint) begin declare s bigint; select sold into s from photos where id = p; "+
			"if n > 0 then update photos set sold = s + n where id = p; end if; end")
	c, reply := r.dialRaw(), make([]byte, 1024)
	prepared := func(text string) string { return comExecute + c.prepare(text) + withoutCursor + "\x00\x01\x01\x00\x01" }
	begin, rollback := []byte(packet(0, "\x03BEGIN")), []byte(packet(0, "\x03ROLLBACK"))
	for _, kind := range []struct {
		name, command string
		most          float64 // with the transaction around it
	}{
		{"nothing", "\x0e", 3},
		{"select", prepared("select title, sold from photos where id = ?"), 26},
		{"select as text", "\x03select title, sold from photos where id = 1", 29},
		{"update", prepared("update photos set sold = sold + 1 where id = ?"), 29},
		{"insert", prepared("insert into licences values (?, 1)"), 27},
		{"call", prepared("call sell(?, 1)"), 146},
		{"call as text", "\x03call sell(1, 1)", 146},
	} {
		command, least := []byte(packet(0, kind.command)), math.Inf(1)
		for range 200 {
			least = min(least, testing.AllocsPerRun(1, func() {
				c.exchange(begin, reply)
				c.exchange(command, reply)
				c.exchange(rollback, reply)
			}))
		}
		if least > kind.most {
			t.Errorf("%s: %v allocations, want at most %v", kind.name, least, kind.most)
		}
	}
}
