package wire

import "golang.org/x/sys/unix"

// pollHangUp sees a close even behind bytes that are still unread.
func pollHangUp(fd uintptr) bool {
	n, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 0)
	return n > 0
}

func sendQueueBytes(fd uintptr) (int, error) { return unix.IoctlGetInt(int(fd), unix.SIOCOUTQ) }
