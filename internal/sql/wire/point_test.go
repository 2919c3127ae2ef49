package wire_test

import (
	"encoding/binary"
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
