package test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/lab/localcluster/clustertest"
)

// TestFirstCluster follows docs/first-cluster.md in one shell. Only addresses and sizes differ.
func TestFirstCluster(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("it needs several loopback addresses")
	}
	need(t, "mysql", "bash", "openssl", "curl")
	t.Parallel()
	followGuide(t, "../docs/first-cluster.md", []string{"3306", "7306", "8306", "2379"},
		"10.0.0.", fmt.Sprintf("127.%d.%d.", 1+rand.N(250), rand.N(250)), "200GiB", "1GiB", "8GiB", "1GiB")
}

// followGuide types a guide's commands into one shell, on a simulated store. It replaces some ports by free ones, and some words by others.
func followGuide(t *testing.T, guide string, ports []string, ours ...string) {
	r, dir, bin := clustertest.Start(t, "--latency", "2ms"), t.TempDir(), t.TempDir()
	must(t, os.Symlink(clustertest.Binary(t), filepath.Join(bin, "varve")))
	for _, port := range ports {
		_, free, _ := net.SplitHostPort(clustertest.FreeAddress(t))
		ours = append(ours, port, free)
	}

	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	shell := exec.CommandContext(ctx, "bash")
	shell.Dir, shell.SysProcAttr, shell.WaitDelay = dir, &syscall.SysProcAttr{Setpgid: true}, time.Second
	shell.Env = []string{"PATH=" + bin + ":" + os.Getenv("PATH"), "AWS_ENDPOINT_URL=" + r.Endpoint, "AWS_ACCESS_KEY_ID=operator", "AWS_SECRET_ACCESS_KEY=dev"}
	t.Cleanup(func() {
		if shell.Process != nil {
			syscall.Kill(-shell.Process.Pid, syscall.SIGKILL) // the nodes and etcd are in its group
		}
		logs, _ := filepath.Glob(filepath.Join(dir, "*", "varve.log"))
		beside, _ := filepath.Glob(filepath.Join(dir, "varve.log"))
		logs = append(logs, beside...)
		for i := 0; i < len(logs) && t.Failed(); i++ {
			t.Logf("%s:\n%s", logs[i], readFile(t, logs[i]))
		}
	})
	typeIn(t, shell, consoleSteps(readFile(t, guide)), strings.NewReplacer(ours...))
}
