package test

import (
	"bufio"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/varvedb/varve/internal/lab/localcluster/clustertest"
)

// step is a command in a document, and the output that is shown after it.
type step struct{ command, output string }

// consoleSteps reads the console blocks of a document. An indented line continues a command.
func consoleSteps(document string) (steps []step) {
	for _, block := range regexp.MustCompile("(?s)```console\n(.*?)```").FindAllStringSubmatch(document, -1) {
		for line := range strings.Lines(block[1]) {
			if command, ok := strings.CutPrefix(line, "$ "); ok {
				steps = append(steps, step{command: command})
			} else {
				last := &steps[len(steps)-1]
				if strings.HasPrefix(line, " ") {
					last.command += line
				} else {
					last.output += line
				}
			}
		}
	}
	return steps
}

func readmeSection(t *testing.T, heading string) string {
	_, rest, found := strings.Cut(readFile(t, "../README.md"), "\n## "+heading+"\n")
	if !found {
		t.Fatalf("the README has no section %q", heading)
	}
	section, _, _ := strings.Cut(rest, "\n## ")
	return section
}

var devNode = regexp.MustCompile(`(?m)^node\d +pid (\d+) +127\.0\.0\.1:(\d+)`)

// TestReadme types what the README shows into one shell. Only pids and ports differ.
func TestReadme(t *testing.T) {
	t.Parallel()
	need(t, "mysql", "bash")
	steps := consoleSteps(readmeSection(t, "Kill a node, and undo a mistake"))
	if steps[0].command != "make dev\n" {
		t.Fatalf("the section begins with %q", steps[0])
	}
	dir := t.TempDir()
	must(t, os.Mkdir(filepath.Join(dir, "bin"), 0o755))
	must(t, os.Symlink(clustertest.Binary(t), filepath.Join(dir, "bin", "varve")))

	shown, running := devNode.FindAllStringSubmatch(steps[0].output, -1), devNode.FindAllStringSubmatch(startDev(t, dir), -1)
	if len(shown) != len(running) {
		t.Fatalf("the README shows %q, and varve dev says %q", shown, running)
	}
	var ours []string
	for i := range shown {
		ours = append(ours, shown[i][1], running[i][1], shown[i][2], running[i][2])
	}
	shell := exec.CommandContext(t.Context(), "bash")
	shell.Dir, shell.Env = dir, append(os.Environ(), "VARVE_SERVER="+net.JoinHostPort("127.0.0.1", running[0][2]))
	typeIn(t, shell, steps[1:], strings.NewReplacer(ours...))
}

// typeIn runs steps in one shell, with some words replaced. Each must succeed, and print what is shown, if anything is.
func typeIn(t *testing.T, shell *exec.Cmd, steps []step, ours *strings.Replacer) {
	const mark = "-- next --\n"
	var script strings.Builder
	for _, step := range steps {
		script.WriteString(ours.Replace(step.command) + "[ $? = 0 ]; echo " + mark)
	}
	shell.Args = append(shell.Args, "-e", "-c", script.String())
	var complaints strings.Builder
	shell.Stderr = &complaints
	all, err := shell.Output()
	if err != nil {
		t.Fatalf("%v\n%s%s", err, all, &complaints)
	}
	outputs := strings.Split(string(all), mark)
	for i, step := range steps {
		if step.output != "" && outputs[i] != step.output {
			t.Errorf("$ %sgave %q, and the document shows %q", step.command, outputs[i], step.output)
		}
	}
}

// startDev runs varve dev until the test ends, and returns what it printed on starting.
func startDev(t *testing.T, dir string, flags ...string) (said string) {
	dev := exec.Command("bin/varve", append([]string{"dev"}, flags...)...)
	dev.Dir, dev.Env, dev.Stderr = dir, append(os.Environ(), "VARVE_PORT=0"), t.Output()
	stdout, err := dev.StdoutPipe()
	must(t, err)
	must(t, dev.Start())
	t.Cleanup(func() {
		dev.Process.Signal(syscall.SIGINT)
		if err := dev.Wait(); err != nil {
			t.Errorf("varve dev: %v", err)
		}
	})
	for lines := bufio.NewScanner(stdout); lines.Scan() && !strings.HasPrefix(lines.Text(), "Connect with"); {
		said += lines.Text() + "\n"
	}
	return said
}
