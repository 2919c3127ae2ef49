package quota

import (
	"errors"
	"math"
	"net"
	"syscall"
)

// ErrNoFiles means that the process is close to its limit of open files.
var ErrNoFiles = errors.New("the node has too few file descriptors left; raise its limit (ulimit -n)")

// CheckFiles returns ErrNoFiles if a session's connection has taken one of the
// last twentieth of the descriptors. Those are for the store, the cache and
// other nodes, without which every session would stall.
func CheckFiles(conn net.Conn) error {
	if limit := FileLimit(); FilesInUse(conn) > limit-limit/20 {
		return ErrNoFiles
	}
	return nil
}

// FileLimit returns how many files the process may have open.
func FileLimit() int {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return math.MaxInt32
	}
	return int(min(limit.Cur, math.MaxInt32))
}

// FilesInUse returns how many files were open, at least, when a connection was accepted.
// The system hands out the lowest free number, so the connection's own tells.
func FilesInUse(conn net.Conn) (files int) {
	if socket, ok := conn.(syscall.Conn); ok {
		if raw, err := socket.SyscallConn(); err == nil {
			raw.Control(func(fd uintptr) { files = int(fd) })
		}
	}
	return files
}
