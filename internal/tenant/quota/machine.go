package quota

import (
	"errors"
	"os"
	"runtime"
	"syscall"
	"time"
)

// Machine is what the dispatcher needs to know of the processors.
type Machine interface {
	// AwaitIdle returns once a processor has done all that was ready to run, or after some tens of milliseconds.
	AwaitIdle()
	// Worked returns the processor time that has been used, for each processor. It keeps up with the wall only while all are busy.
	Worked() time.Duration
	Processors() int
}

// Runtime is the Machine that this process runs on. It is for one goroutine.
type Runtime struct {
	in, out *os.File // a pipe
	poller  syscall.RawConn
	cpu     time.Duration
	worked  time.Duration
}

// OpenRuntime must be followed by Close.
func OpenRuntime() (*Runtime, error) {
	in, out, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	poller, err := in.SyscallConn()
	return &Runtime{in: in, out: out, poller: poller}, err
}

// Close frees the pipe.
func (r *Runtime) Close() error { return errors.Join(r.in.Close(), r.out.Close()) }

// AwaitIdle implements Machine. Go polls the network when a processor has no goroutine to run, and otherwise
// only every 10 ms. So this writes to a pipe, and waits for the poller to notice. runtime.Gosched
// alone would return without a poll, and leave the requests that have arrived meanwhile unread.
func (r *Runtime) AwaitIdle() {
	var token [1]byte
	sent := false
	r.poller.Read(func(fd uintptr) (done bool) {
		if sent {
			syscall.Read(int(fd), token[:])
			return true
		}
		_, err := r.out.Write(token[:])
		sent = true
		return err != nil
	})
	runtime.Gosched() // behind those that the same poll has woken
}

// Worked implements Machine.
func (r *Runtime) Worked() time.Duration {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	cpu := time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	r.cpu, r.worked = cpu, r.worked+(cpu-r.cpu)/time.Duration(r.Processors())
	return r.worked
}

// Processors implements Machine.
func (*Runtime) Processors() int { return runtime.GOMAXPROCS(0) }
