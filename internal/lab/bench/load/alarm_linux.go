package load

import (
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// alarm sleeps to within microseconds. It is a timerfd, which Go's poller
// watches like a socket, so that no thread is tied up.
type alarm struct {
	fd   int
	file *os.File // owns fd
}

func newAlarm() (*alarm, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("creating a timer: %w", err)
	}
	return &alarm{fd, os.NewFile(uintptr(fd), "timerfd")}, nil
}

// sleep needs a positive duration, since zero would disarm the timer.
func (a *alarm) sleep(d time.Duration) {
	err := unix.TimerfdSettime(a.fd, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d))}, nil)
	if err == nil {
		var expirations [8]byte
		_, err = a.file.Read(expirations[:])
	}
	if err != nil {
		panic(fmt.Sprintf("load: sleeping for %v: %v", d, err))
	}
}

func (a *alarm) close() { a.file.Close() }
