package server_test

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/lab/simstore"
)

// logFile returns a logger, and a function that returns what it has logged since that was last called.
func logFile(t *testing.T) (*slog.Logger, func() string) {
	file, err := os.Create(filepath.Join(t.TempDir(), "log"))
	must(t, err)
	t.Cleanup(func() { file.Close() })
	seen := 0
	return slog.New(slog.NewTextHandler(file, nil)), func() string {
		all, err := os.ReadFile(file.Name())
		must(t, err)
		defer func() { seen = len(all) }()
		return string(all[seen:])
	}
}

func TestActsThatDestroyHistoryOrGrantPrivilegesAreLogged(t *testing.T) {
	t.Parallel()
	cfg, to := config(simstore.NewMemory(), "127.0.0.1:0", ""), "file://"+t.TempDir()
	var news func() string
	cfg.Logger, news = logFile(t)
	p, err := startWith(t.Context(), t, cfg)
	must(t, err)
	must(t, exec(p, "root", "create database shop; create role dba; grant super on *.* to dba"))
	round := func(retention, mode string) string {
		return "call varve.backup('shop', '" + to + "', '" + retention + "', '" + mode + "')"
	}
	for _, step := range []struct{ statement, want string }{ // an empty want is no line
		{"create user eve identified by 'hidden' default role dba", "default role dba"},
		{round("11s", ""), " 11s "},
		{round("11s", ""), " 11s "},
		{round("11s", "follow"), " 11s follow"},
		{round("11s", "follow"), ""},
		{round("12s", "follow"), " 12s follow"},
		{round("11s", "follow"), " 11s follow"},
		{"call varve.backup_accounts('" + to + "')", "command=backup_accounts"},
		{"call varve.backup('shop', 's3://key:hidden@bucket/prefix')", "(refused)"},
		{"set global long_query_time = default", "set global long_query_time"},
		{"call varve.status()", ""},
	} {
		news()
		err := exec(p, "root", step.statement+"; do 0") // a statement may be logged after its reply
		log := news()
		if strings.Contains(log, "an administrat") != (step.want != "") || !strings.Contains(log, step.want) || strings.Contains(log, "hidden") {
			t.Errorf("%s gave %v, and the log has:\n%s", step.statement, err, log)
		}
	}
}
