package wire_test

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"net"
	"testing"

	"github.com/varvedb/varve/internal/sql/wire"
)

// It changes a global of the whole process, so it must not run in parallel with others.
func TestTheGreetingTellsTheSessionsAutocommit(t *testing.T) {
	r := newRig(t, wire.Config{})
	root := r.dial("root@/d")
	defer root.must("set global autocommit = 1")
	const autocommit = 2
	for _, c := range []struct {
		atGreeting, atLogin string
		want                uint16
	}{{"1", "1", autocommit}, {"0", "0", 0}, {"1", "0", autocommit}, {"0", "1", 0}} {
		root.must("set global autocommit = " + c.atGreeting)
		conn, err := net.Dial("tcp", r.addr)
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		raw := &rawClient{t, conn, bufio.NewReader(conn)}
		_, afterVersion, _ := bytes.Cut(raw.read(), []byte{0})
		const beforeStatus = 4 + 9 + 2 + 1 // the connection's ID, salt, capabilities and collation
		greeted := binary.LittleEndian.Uint16(afterVersion[beforeStatus:])

		root.must("set global autocommit = " + c.atLogin)
		const protocol41, secure = 1 << 9, 1 << 15
		login := binary.LittleEndian.AppendUint32(nil, protocol41|secure)
		raw.write(1, append(append(login, make([]byte, 28)...), "root\x00\x00"...))
		raw.read()
		inSession := binary.LittleEndian.Uint16(raw.command("\x03set @a = 1")[3:])
		if greeted != c.want || inSession != c.want {
			t.Errorf("%+v: the greeting has status %d, and the session %d", c, greeted, inSession)
		}
	}
}
