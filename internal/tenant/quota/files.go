package quota

import (
	"errors"
	"net"
	"syscall"
)

// ErrNoFiles means that the process is close to its limit of open files.
var ErrNoFiles = errors.New("the node has too few file descriptors left; raise its limit (ulimit -n)")

// CheckFiles returns ErrNoFiles if a session's connection has taken one of the
// last twentieth of the descriptors. Those are for the store, the cache and
// other nodes, without which every session would stall. The system hands out the
// lowest free number, so a connection's own tells how many are in use.
func CheckFiles(conn net.Conn) error {
	var limit syscall.Rlimit
	socket, ok := conn.(syscall.Conn)
	if !ok || syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return nil
	}
	var number uint64
	if raw, err := socket.SyscallConn(); err == nil {
		raw.Control(func(fd uintptr) { number = uint64(fd) })
	}
	if number > limit.Cur-limit.Cur/20 {
		return ErrNoFiles
	}
	return nil
}
