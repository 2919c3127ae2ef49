package service

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
)

const dirVariable = "SIMSTORE_TEST_DIR"

// TestMain turns the test binary into the service when spawn runs it.
func TestMain(m *testing.M) {
	if dir := os.Getenv(dirVariable); dir != "" {
		go func() {
			_, _ = io.Copy(io.Discard, os.Stdin) // ends when the parent does
			os.Exit(1)
		}()
		panic(serveInheritedListener(dir))
	}
	m.Run()
}

func serveInheritedListener(dir string) error {
	listener, err := net.FileListener(os.NewFile(3, "listener"))
	if err != nil {
		return err
	}
	disk, err := simstore.OpenDisk(dir, false)
	if err != nil {
		return err
	}
	return Serve(context.Background(), listener, simstore.New(disk, 1))
}

// spawn starts the service in a process. kill returns the CPU time that it used.
func spawn(t testing.TB, dir string) (control Control, kill func() time.Duration) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(t, err)
	defer listener.Close()
	socket, err := listener.File()
	must(t, err)
	defer socket.Close()

	cmd := exec.Command(os.Args[0])
	cmd.Env, cmd.ExtraFiles, cmd.Stderr = append(os.Environ(), dirVariable+"="+dir), []*os.File{socket}, os.Stderr
	_, err = cmd.StdinPipe()
	must(t, err)
	must(t, cmd.Start())
	kill = sync.OnceValue(func() time.Duration {
		_ = cmd.Process.Kill()
		_ = cmd.Wait()
		return cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
	})
	t.Cleanup(func() { kill() })
	return Control{"http://" + listener.Addr().String()}, kill
}

var noise = sync.OnceValue(func() []byte {
	data := make([]byte, 9<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
})

// contents returns the bytes of the nth object, of at most 8 MiB.
func contents(n int64, size int) []byte { return noise()[n%(1<<20):][:size] }

func TestKillLosesNothingAcknowledgedAndShowsNothingPartial(t *testing.T) {
	const size, kills, acksPerKill = 256 << 10, 4, 30
	dir := t.TempDir()
	var next atomic.Int64
	var acknowledged sync.Map
	for range kills {
		control, kill := spawn(t, dir)
		b := connect(t, control.Endpoint, "a")
		var acks atomic.Int64
		var writers sync.WaitGroup
		for range 16 {
			writers.Go(func() {
				for n := next.Add(1); b.Create(t.Context(), fmt.Sprint(n), contents(n, size)) == nil; n = next.Add(1) {
					acknowledged.Store(n, nil)
					if acks.Add(1) == acksPerKill {
						kill()
					}
				}
			})
		}
		writers.Wait()
		if acks.Load() < acksPerKill {
			t.Fatalf("writes failed after %d, before the kill", acks.Load())
		}
	}

	control, _ := spawn(t, dir)
	b := connect(t, control.Endpoint, "a")
	entries, err := b.List(t.Context(), "", "", objstore.MaxBatch)
	must(t, err)
	for _, entry := range entries {
		n, _ := strconv.ParseInt(entry.Name, 10, 64)
		acknowledged.Delete(n)
		if data, err := b.Get(t.Context(), entry.Name, objstore.Range{}); !bytes.Equal(data, contents(n, size)) {
			t.Errorf("object %s is wrong: %d bytes, %v", entry.Name, len(data), err)
		}
	}
	for n := range acknowledged.Range {
		t.Errorf("object %d was lost", n)
	}
}
