package server_test

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"testing"

	"github.com/dolthub/vitess/go/mysql"

	"github.com/varvedb/varve/internal/lab/simstore"
)

// MySQL 9's client may have no other plugin.
func TestRootsFirstPasswordTakesASHA2Scramble(t *testing.T) {
	p, err := start(t.Context(), t, simstore.NewMemory(), "127.0.0.1:0", "secret")
	must(t, err)
	conn, err := net.Dial("tcp", p.MySQLAddr.String())
	must(t, err)
	defer conn.Close()
	in := bufio.NewReader(conn)
	read := func() []byte {
		var header uint32
		must(t, binary.Read(in, binary.LittleEndian, &header))
		body, err := io.ReadAll(io.LimitReader(in, int64(header&mysql.MaxPacketSize)))
		must(t, err)
		return body
	}
	_, greeting, _ := bytes.Cut(read(), []byte{0}) // after the version
	scramble := mysql.ScrambleCachingSha2Password(slices.Concat(greeting[4:12], greeting[31:43]), []byte("secret"))
	login := binary.LittleEndian.AppendUint32(nil, mysql.CapabilityClientProtocol41|mysql.CapabilityClientSecureConnection|mysql.CapabilityClientPluginAuth)
	login = slices.Concat(login, make([]byte, 28), []byte("root\x00\x20"), scramble, []byte("caching_sha2_password\x00"))
	_, err = conn.Write(append([]byte{byte(len(login)), 0, 0, 1}, login...))
	must(t, err)
	if got := read(); string(got) != "\x01\x03" || read()[0] != mysql.OKPacket {
		t.Errorf("got %q", got)
	}
}
