package suspension

import (
	"context"
	"log/slog"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base/contain"
	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/cluster/rpc/rpctest"
	"github.com/varvedb/varve/internal/sql/parse"
)

const fatalShape = "select `a\"b\\é\n`, f(?)"

func TestMain(m *testing.M) {
	if len(os.Args) == 2 && os.Args[1] == "reporter" {
		Report()
		return
	}
	m.Run()
}

// dieDuringAStatement is the child process of the test below. A harmless statement of the same shape comes first.
func dieDuringAStatement(t *testing.T, how string) {
	tracker := Start(Config{
		Peers: rpctest.Listen(t), Members: func() []rpc.ID { return []rpc.ID{rpc.ID(os.Getenv("WITNESS"))} }, ShortOfMemory: func() bool { return false },
		Reporter: []string{os.Args[0], "reporter"}, Secret: "secret", Dir: os.Getenv("SAVE_IN"), Logger: slog.New(slog.DiscardHandler),
	}).NewTracker("u@%", nil)
	panicInSQL := func() { (*parse.Statement)(nil).Shape() }
	tracker.Begin(fatalShape)
	tracker.End(true)
	tracker.Begin(fatalShape)
	switch how {
	case "a panic in its own goroutine":
		go panicInSQL()
	case "a panic in shared state":
		contain.Run(changeLocked)
	case "a panic in a goroutine that runs no SQL":
		go panic("of the engine")
	case "a panic after its end":
		tracker.End(true)
		go panicInSQL()
	case "kill -9":
		syscall.Kill(os.Getpid(), syscall.SIGKILL)
	case "kill -ABRT":
		syscall.Kill(os.Getpid(), syscall.SIGABRT)
	}
	time.Sleep(time.Minute)
}

func changeLocked() error { panic("planted") }

// dieBefore runs that process to its end, and returns its output.
func dieBefore(witness *Monitor, how string) []byte {
	child := exec.Command(os.Args[0], "-test.run=^TestOnlyItsOwnCrashCountsAgainstAStatement$")
	child.Env = append(os.Environ(), "DIE_OF="+how, "WITNESS="+string(witness.cfg.Peers.Self()))
	output, _ := child.CombinedOutput()
	return output
}

// The node has no disk, and never starts again.
func TestOnlyItsOwnCrashCountsAgainstAStatement(t *testing.T) {
	if how := os.Getenv("DIE_OF"); how != "" {
		dieDuringAStatement(t, how)
	}
	for how, want := range map[string]bool{
		"a panic in its own goroutine": true, "a panic in a goroutine that runs no SQL": false, "a panic after its end": false,
		"a panic in shared state": true, "kill -9": false, "kill -ABRT": false,
	} {
		witness := new(members).join(t)
		output := dieBefore(witness, how)
		strikes := witness.verdict.Load().strikes // at once, as the node must not end before its witness knows
		if len(strikes) > 0 != want {
			t.Errorf("after %s, the strikes are %v:\n%s", how, strikes, output)
		}
		for s := range strikes {
			if s.account != "u@%" || s.shape != fatalShape {
				t.Errorf("after %s, the strike is %+v", how, s)
			}
		}
	}
}

// The witness reads nothing until the node has ended, and then drops the connections that have been waiting, as after a pause.
func TestAWitnessThatAnswersLateStillHearsOfACrash(t *testing.T) {
	witness := new(members).join(t)
	stalled, resume := context.WithCancel(t.Context())
	witness.cfg.Peers.Handle(service, func(ctx context.Context, conn *rpc.Conn) {
		if stalled.Err() != nil {
			witness.witness(ctx, conn)
		}
		<-stalled.Done()
	})
	output := dieBefore(witness, "a panic in its own goroutine")
	resume()
	for deadline := time.Now().Add(time.Minute); len(witness.verdict.Load().strikes) == 0; time.Sleep(tick) {
		if time.Now().After(deadline) {
			t.Fatalf("the crash was not reported:\n%s", output)
		}
	}
}

// When the kernel refuses memory, the goroutine that crashes is whichever asked last.
func TestASmallAllocationThatFailsCountsAgainstNobody(t *testing.T) {
	for _, test := range []struct {
		thrower, size string
		want          bool
	}{{"runtime.sysMapOS", "0x40", false}, {"runtime.sysMapOS", "0x40000000", true}, {"runtime.newstack", "0x40", true}} {
		report := "\nruntime stack:\n" + test.thrower + "()\n\n" +
			`goroutine 7 gp=0x1 m=0 mp=0x2 [running labels:{"account": "u@%", "statement": "select ?"}]:` +
			"\nruntime.mallocgc(" + test.size + ", 0x0, 0x0)\ngithub.com/varvedb/varve/internal/sql/session.run()\n"
		if _, named := culpritOf(strings.NewReader(report)); named != test.want {
			t.Errorf("%+v: got %v", test, named)
		}
	}
}

// A real signal seldom lands on the statement's goroutine, so this report is made up.
func TestASignalThatLandsOnAStatementCountsAgainstNobody(t *testing.T) {
	for reason, want := range map[string]bool{"SIGQUIT: quit": false, "SIGABRT: abort": false, "panic: no": true} {
		report := reason + "\n\n" + `goroutine 7 gp=0x1 m=0 mp=0x2 [running labels:{"account": "u@%", "statement": "select ?"}]:` +
			"\ngithub.com/varvedb/varve/internal/sql/session.run()\n"
		if _, named := culpritOf(strings.NewReader(report)); named != want {
			t.Errorf("%s: got %v", reason, named)
		}
	}
}

// As when a client has sent its statement to every node at once, no node that knew of the crash is left.
func TestASuspensionAndItsReleaseOutlastEveryNode(t *testing.T) {
	dir := t.TempDir()
	t.Setenv("SAVE_IN", dir)
	dieBefore(new(members).join(t), "a panic in its own goroutine")
	restart := func() *Monitor {
		m := Start(Config{Peers: rpctest.Listen(t), Members: new(members).list, ShortOfMemory: func() bool { return false }, Dir: dir, Logger: slog.Default()})
		t.Cleanup(m.Close)
		eventually(t, "it knows of the death", func() bool { return !m.verdict.Load().waryUntil.IsZero() })
		return m
	}
	next := restart()
	if len(next.verdict.Load().strikes) != 1 {
		t.Errorf("after a restart, the strikes are %v", next.verdict.Load().strikes)
	}
	next.Release("u")
	eventually(t, "the release is saved", func() bool {
		saved := load(dir, ledgerFile)
		return len(saved) == 1 && len(saved[0].Released) == 1
	})
	next.Close()
	if strikes := restart().verdict.Load().strikes; len(strikes) > 0 {
		t.Errorf("after a release and a restart, the strikes are %v", strikes)
	}
}
