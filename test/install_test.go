package test

import (
	"context"
	"flag"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/lab/localcluster/clustertest"
)

var releaseArchive = flag.String("archive", "", "a release archive; TestInstallAndRun then tries it, and go install")

// TestInstallAndRun types the README's first commands outside the checkout, with a program that was installed in each way.
func TestInstallAndRun(t *testing.T) {
	t.Parallel()
	need(t, "mysql", "bash", "curl")
	section := readmeSection(t, "Install and run")
	ways := map[string]func(t *testing.T, bin string){
		"this build": func(t *testing.T, bin string) {
			must(t, os.Symlink(clustertest.Binary(t), filepath.Join(bin, "varve")))
		},
	}
	if *releaseArchive != "" {
		ways["go install"] = func(t *testing.T, bin string) {
			install := exec.Command("sh", "-c", regexp.MustCompile("(?s)```sh\n(.*?)```").FindStringSubmatch(section)[1])
			install.Dir, install.Env, install.Stderr = "..", append(os.Environ(), "GOBIN="+bin), t.Output()
			must(t, install.Run())
		}
		ways["archive for "+runtime.GOARCH] = func(t *testing.T, bin string) {
			must(t, exec.Command("tar", "-xf", *releaseArchive, "-C", bin, "--strip-components=1").Run())
			checkLinks(t, bin)
		}
	}
	for way, install := range ways {
		t.Run(way, func(t *testing.T) {
			bin := t.TempDir()
			install(t, bin)
			runFirstCommands(t, bin, consoleSteps(section))
		})
	}
}

func runFirstCommands(t *testing.T, bin string, steps []step) {
	ours := []string{" &\n", " > varve.log 2>&1 &\n"}
	for _, port := range []string{"3306", "8306"} {
		_, free, _ := net.SplitHostPort(clustertest.FreeAddress(t))
		ours = append(ours, port, free)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	shell := exec.CommandContext(ctx, "bash")
	shell.Dir, shell.SysProcAttr = t.TempDir(), &syscall.SysProcAttr{Setpgid: true}
	shell.Env = []string{"PATH=" + bin + ":" + os.Getenv("PATH")}
	t.Cleanup(func() {
		if shell.Process != nil {
			syscall.Kill(-shell.Process.Pid, syscall.SIGKILL) // the node is in its group
		}
		if t.Failed() {
			t.Log(readFile(t, filepath.Join(shell.Dir, "varve.log")))
		}
	})
	typeIn(t, shell, steps, strings.NewReplacer(ours...))
}
