package main

import (
	"log/slog"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/server"
)

func varve(t *testing.T, args ...string) (status int, stdout, stderr string) {
	var out, errs strings.Builder
	root := newRootCommand()
	root.SetArgs(args)
	root.SetOut(&out)
	root.SetErr(&errs)
	return run(t.Context(), root), out.String(), errs.String()
}

func TestExitStatusAndNextStep(t *testing.T) {
	node, err := server.Start(t.Context(), server.Config{
		Bucket: simstore.NewMemory(), Listen: "127.0.0.1:0", HTTP: "127.0.0.1:0", RootPassword: "secret",
		MemoryBytes: server.MinMemoryBytes, MaxConnections: 10, Options: dbtest.Unpaced(), Logger: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		t.Fatal(err)
	}
	defer node.Close()
	t.Setenv("VARVE_SERVER", node.MySQLAddr.String())
	if status, _, stderr := varve(t, "status"); status != exitDenied || !strings.Contains(stderr, "Set "+rootPasswordVariable) {
		t.Errorf("with no password: status %d\n%s", status, stderr)
	}
	t.Setenv(rootPasswordVariable, "secret")
	t.Setenv(clusterSecretVariable, "x")

	for _, c := range []struct {
		line   string
		status int
		says   string
	}{
		{"--version", 0, "varve version"},
		{"status", 0, "RESTORABLE FROM"},
		{"status --json", 0, `"commits_per_second"`},
		{"__complete pace m", 0, "mysql\n"},
		{"doctor --store file://" + t.TempDir(), 0, "fit for Varve"},
		{"stat", exitUsage, "status"},
		{"restore shop", exitUsage, "Usage: varve restore DB --to TIME --as NEW"},
		{"restore shop --to yesterday --as x", exitUsage, "not a time such as"},
		{"pace shop 1", exitUsage, "between 2 and 1000"},
		{"serve", exitUsage, "varve dev"},
		{"serve --store bucket --etcd http://etcd:2379", exitUsage, "too weak"},
		{"serve --store bucket --etcd http://etcd:2379 --allow-weak-secret", exitUsage, "s3://BUCKET/PREFIX"},
		{"serve --store bucket", exitUsage, "s3://BUCKET/PREFIX"},
		{"serve --store file://x --retention soon", exitUsage, "72h or 14d"},
		{"history shop", exitFailed, `"varve history" lists`},
		{"status --server 127.0.0.1:1", exitUnavailable, "--server"},
	} {
		status, stdout, stderr := varve(t, strings.Fields(c.line)...)
		if status != 0 {
			stdout, stderr = stderr, stdout
		}
		if status != c.status || !strings.Contains(stdout, c.says) {
			t.Errorf("varve %s: status %d, want %d and %q in:\n%s%s", c.line, status, c.status, c.says, stdout, stderr)
		}
	}
}

var shellWord = regexp.MustCompile(`'[^']*'|\S+`)

func TestExamplesAreValidCommandLines(t *testing.T) {
	for _, cmd := range append(newRootCommand().Commands(), newRootCommand()) {
		if cmd.Example == "" && cmd.Runnable() {
			t.Errorf("%s has no example", cmd.Name())
		}
		for line := range strings.Lines(strings.ReplaceAll(cmd.Example, "\\\n", " ")) {
			_, line, ours := strings.Cut(line, " varve ")
			if end := strings.IndexAny(line, "|#"); end >= 0 {
				line = line[:end]
			}
			if !ours {
				continue
			}
			target, args, err := newRootCommand().Find(shellWord.FindAllString(line, -1))
			for _, check := range []func() error{
				func() error { return target.ParseFlags(args) },
				func() error { return target.ValidateArgs(target.Flags().Args()) },
				target.ValidateRequiredFlags,
			} {
				if err == nil {
					err = check()
				}
			}
			if err != nil {
				t.Errorf("varve %s: %v", line, err)
			}
		}
	}
}

func TestDeploymentFilesSetOnlyRealFlags(t *testing.T) {
	flags := newServeCommand().Flags()
	for _, path := range []string{"deploy/varve.env", "deploy/varve.service", "Dockerfile"} {
		text, err := os.ReadFile("../../" + path)
		if err != nil {
			t.Fatal(err)
		}
		for _, set := range regexp.MustCompile(`(VARVE_(\w+))=(\S*)`).FindAllStringSubmatch(string(text), -1) {
			if set[1] == rootPasswordVariable || set[1] == clusterSecretVariable {
				continue
			}
			if err := flags.Set(strings.ToLower(strings.ReplaceAll(set[2], "_", "-")), set[3]); err != nil {
				t.Errorf("%s: %v", path, err)
			}
		}
	}
}
