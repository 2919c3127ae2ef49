package wire

import "golang.org/x/sys/unix"

// pollHangUp sees a close even behind bytes that are still unread.
func pollHangUp(fd uintptr) bool {
	n, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 0)
	return n > 0
}

func sendQueueBytes(fd uintptr) (int, error) { return unix.IoctlGetInt(int(fd), unix.SIOCOUTQ) }

// delayAcks undoes what a slow reply does to a socket: Linux then acknowledges the next command in a packet of its own.
func delayAcks(fd uintptr) { unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0) }
