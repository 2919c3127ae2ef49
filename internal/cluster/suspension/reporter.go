package suspension

import (
	"context"
	"encoding/json"
	"errors"
	"math"
	"os"
	"os/exec"
	ossignal "os/signal"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/cluster/rpc"
)

// A process that is crashing can run none of its own code, so a child process, its reporter, reads the crash report
// and tells the witnesses. The report goes through a socket that buffers only a few writes, and the reporter stops reading
// once it has found the culprit. So the node cannot finish dying until the witnesses know: the news is ahead of the
// client's retry, and is out before the end of a container's first process ends the reporter too.

const (
	// reportLimit is how long a crash is held up if no witness answers.
	reportLimit = 3 * time.Second
	// tellLimit is how long the reporter goes on trying, if it outlives its node.
	tellLimit = time.Minute
	// reportFD is the reporter's end of the socket. Its standard input is a series of briefs.
	reportFD = 3
	// resumeEvery is the longest that a reporter stays paused.
	resumeEvery = time.Second
)

// brief is what a reporter must know beforehand.
type brief struct {
	Node       rpc.ID
	Secret     string
	AlsoSecret string
	Dir        string
	Witnesses  []rpc.ID
}

// keepReporter starts a reporter, and another whenever that one ends. It returns when the first has started, or has failed to.
func (m *Monitor) keepReporter() {
	if len(m.cfg.Reporter) == 0 {
		return
	}
	tried := make(chan struct{})
	started := sync.OnceFunc(func() { close(tried) })
	m.workers.Go(func() {
		for pause := time.Second; ; pause = min(2*pause, time.Minute) {
			err := m.runReporter(started)
			started()
			if m.running.Err() == nil {
				m.cfg.Logger.Warn("the crash reporter is not running, so for now a crash of this node counts against no statement", "err", err)
			}
			if clock.Sleep(m.running, pause) != nil {
				return
			}
		}
	})
	<-tried
}

// runReporter returns when the reporter has ended.
func (m *Monitor) runReporter(started func()) error {
	ours, theirs, err := narrowSocketPair()
	if err != nil {
		return err
	}
	defer ours.Close()
	cmd := exec.CommandContext(m.running, m.cfg.Reporter[0], m.cfg.Reporter[1:]...)
	cmd.ExtraFiles, cmd.Env = []*os.File{theirs}, []string{"GOMAXPROCS=2"}
	briefs, err := cmd.StdinPipe()
	if err == nil {
		err = cmd.Start()
	}
	theirs.Close() // or a crash would wait for ever on a reporter that has ended
	if err != nil {
		return err
	}
	ended := make(chan error, 1)
	go func() { ended <- cmd.Wait() }()
	told := brief{m.cfg.Peers.Self(), m.cfg.Secret, m.cfg.AlsoSecret, m.cfg.Dir, m.witnesses()}
	json.NewEncoder(briefs).Encode(told) // first, as it reads no report until then; this fails only if it has ended
	// The runtime follows changes to this variable. A go:debug directive does not accept the setting.
	err = errors.Join(os.Setenv("GODEBUG", "tracebacklabels=1,"+os.Getenv("GODEBUG")), debug.SetCrashOutput(ours, debug.CrashOptions{}))
	if err != nil {
		cmd.Process.Kill()
		return errors.Join(err, <-ended)
	}
	resume := time.Tick(resumeEvery)
	for {
		if witnesses := m.witnesses(); !slices.Equal(witnesses, told.Witnesses) {
			told.Witnesses = witnesses
			json.NewEncoder(briefs).Encode(told)
		}
		started()
		select {
		case err := <-ended:
			return err
		case <-resume:
			cmd.Process.Signal(syscall.SIGCONT) // it may have been paused before it could keepResuming
		case <-time.After(tick):
		}
	}
}

// narrowSocketPair returns connected sockets, of which the first buffers as little as the kernel allows.
func narrowSocketPair() (from, to *os.File, _ error) {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	fds, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err != nil {
		return nil, nil, err
	}
	syscall.CloseOnExec(fds[0])
	syscall.CloseOnExec(fds[1])
	syscall.SetsockoptInt(fds[0], syscall.SOL_SOCKET, syscall.SO_SNDBUF, 1) // without it, the report merely races the node's end
	return os.NewFile(uintptr(fds[0]), "crash report"), os.NewFile(uintptr(fds[1]), "crash report"), nil
}

// Report is the whole of the process that Config.Reporter starts. It returns when its node has crashed or ended.
func Report() {
	keepResuming()
	ossignal.Ignore(syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP) // which are meant for the node
	report := os.NewFile(reportFD, "crash report")
	defer report.Close()
	briefs, first := json.NewDecoder(os.Stdin), new(brief)
	if briefs.Decode(first) != nil {
		return
	}
	var latest atomic.Pointer[brief]
	latest.Store(first)
	go func() {
		for b := new(brief); briefs.Decode(b) == nil; b = new(brief) {
			latest.Store(b)
		}
	}()
	// A key is slow to derive by design, and on a busy machine that takes seconds. They must not come out of reportLimit.
	key, err := rpc.NewKey(first.Secret, first.AlsoSecret)
	if err != nil {
		return
	}
	debug.FreeOSMemory()
	culprit, named := culpritOf(report)
	if !named {
		return
	}
	time.AfterFunc(reportLimit, func() { report.Close() })
	// This is the node's last word, so it outranks whatever its witnesses have heard.
	latest.Load().tell(key, record{Node: first.Node, Seq: math.MaxUint64, Dead: true, Suspects: []suspect{culprit}, at: time.Now()})
}

// tell saves a death, and returns when every witness has heard or is gone, or spreadLimit after the first has heard, which passes the news on.
func (b *brief) tell(key *rpc.Key, death record) {
	ctx, cancel := context.WithTimeout(context.Background(), tellLimit)
	defer cancel()
	var calls sync.WaitGroup
	if b.Dir != "" {
		calls.Go(func() { save(b.Dir, crashFile, []record{death}) })
	}
	for _, witness := range b.Witnesses {
		calls.Go(func() {
			err := tellWitness(ctx, key, witness, death)
			for err != nil && !isGone(err) && clock.Sleep(ctx, heartbeat) == nil {
				err = tellWitness(ctx, key, witness, death)
			}
			if err == nil {
				time.AfterFunc(spreadLimit, cancel)
			}
		})
	}
	calls.Wait()
}

func isGone(err error) bool {
	return errors.As(err, new(*rpc.Replaced)) || errors.Is(err, syscall.ECONNREFUSED)
}

func tellWitness(ctx context.Context, key *rpc.Key, witness rpc.ID, death record) error {
	conn, err := rpc.DialFor(ctx, key, death.Node, witness, service)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, conn.Close)()
	death.Ago = time.Since(death.at) // or the client's retry could seem to have begun before it
	if err := conn.SendJSON(report{Leaving: true, Ledger: []record{death}}); err != nil {
		return err
	}
	return conn.ReceiveJSON(&report{})
}
