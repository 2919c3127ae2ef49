package wire_test

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"
)

// A filter drops all data that comes to the client. So the error stays on the network until the filter is gone, and TCP sends it again.
func TestACommandThatCrossesItsLossOnTheNetworkFails(t *testing.T) {
	c, r := doomedClient(t, 0)
	raw, err := c.Conn.(*net.TCPConn).SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	admitUpTo := func(bytes uint32) {
		program := []unix.SockFilter{
			{Code: unix.BPF_LD | unix.BPF_LEN},
			{Code: unix.BPF_JMP | unix.BPF_JGT, K: bytes, Jt: 1},
			{Code: unix.BPF_RET, K: bytes},
			{Code: unix.BPF_RET},
		}
		filter := unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]}
		raw.Control(func(fd uintptr) {
			err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &filter)
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	const tcpHeaderBytes = 60
	admitUpTo(tcpHeaderBytes)
	for _, query := range []string{doomedUpdate, secondHalf} {
		sent := r.front.Status()["Bytes_sent"]
		c.Write(queryPackets(query))
		eventually(t, "the server has answered", func() bool { return r.front.Status()["Bytes_sent"] > sent })
	}
	admitUpTo(1 << 20)
	c.expectReplies("1213 1213", doomedUpdate, secondHalf)
	c.expectAhead("1213 [1]", "commit", "select count(*) from t")
}
