package sqltest

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// MariaDB is a server that lasts until its test ends.
type MariaDB struct {
	Address string // as the Go driver spells it

	t           testing.TB
	daemon, dir string
	cmd         *exec.Cmd
}

// StartMariaDB returns a new server, or nil if none is installed.
func StartMariaDB(t testing.TB) *MariaDB {
	for _, name := range []string{"mariadbd", "/usr/sbin/mariadbd"} {
		if daemon, err := exec.LookPath(name); err == nil {
			m := &MariaDB{t: t, daemon: daemon, dir: t.TempDir()}
			t.Cleanup(m.stop)
			m.Restart()
			return m
		}
	}
	return nil
}

// Restart replaces the server, which may have crashed, with an empty one.
func (m *MariaDB) Restart() {
	m.stop()
	if err := os.MkdirAll(m.dir, 0o700); err != nil {
		m.t.Fatal(err)
	}
	socket := filepath.Join(m.dir, "socket")
	m.Address = "unix(" + socket + ")"
	// With no grant tables to read, it starts on an empty directory.
	cmd := exec.Command(m.daemon, "--no-defaults", "--user=root", "--datadir="+m.dir, "--tmpdir="+m.dir, "--socket="+socket,
		"--skip-networking", "--skip-grant-tables", "--skip-stack-trace", "--character-set-server=utf8mb4", "--debug-no-sync",
		"--innodb-flush-log-at-trx-commit=0", "--innodb-log-file-size=16M", "--innodb-stats-persistent=0",
		"--tmp-disk-table-size=256M") // some statements make it fill a temporary table for ever
	var log strings.Builder
	cmd.Stderr = &log
	if err := cmd.Start(); err != nil {
		m.t.Fatal(err)
	}
	m.cmd = cmd
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		if conn, err := net.Dial("unix", socket); err == nil {
			conn.Close()
			return
		}
	}
	m.stop()
	m.t.Fatalf("mariadbd did not start:\n%s", &log)
}

func (m *MariaDB) stop() {
	if m.cmd != nil {
		m.cmd.Process.Kill()
		m.cmd.Wait()
		m.cmd = nil
	}
	os.RemoveAll(m.dir)
}
