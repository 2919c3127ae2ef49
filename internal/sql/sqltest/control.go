package sqltest

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

// Control is a server whose answers Varve's are compared with. It lasts until its test ends.
// MySQL 8.4 is the judge of every answer, and MariaDB a second opinion.
type Control struct {
	Name    string // MySQL or MariaDB
	Address string // as the Go driver spells it

	t           testing.TB
	daemon, dir string
	options     []string
	cmd         *exec.Cmd
}

// The names of the controls.
const (
	MySQL   = "MySQL"
	MariaDB = "MariaDB"
)

// StartMySQL returns a new server, or nil unless VARVE_TEST_MYSQL names the directory that has its bin/mysqld.
func StartMySQL(t testing.TB, options ...string) *Control {
	prefix := os.Getenv("VARVE_TEST_MYSQL")
	if prefix == "" {
		return nil
	}
	return startControl(t, MySQL, filepath.Join(prefix, "bin", "mysqld"), append(options,
		"--collation-server=utf8mb4_0900_ai_ci", "--loose-mysqlx=off", "--skip-log-bin", "--performance-schema=off",
		"--innodb-redo-log-capacity=16M", "--innodb-doublewrite=off", "--innodb-file-per-table=0",
		"--innodb-log-writer-threads=off", "--auto-generate-certs=off"))
}

// StartMariaDB returns a new server, or nil if none is installed.
func StartMariaDB(t testing.TB, options ...string) *Control {
	for _, name := range []string{"mariadbd", "/usr/sbin/mariadbd"} {
		if daemon, err := exec.LookPath(name); err == nil {
			// With no grant tables to read, it starts on an empty directory. Some statements make it fill a temporary table for ever.
			return startControl(t, MariaDB, daemon, append(options,
				"--skip-grant-tables", "--debug-no-sync", "--innodb-log-file-size=16M", "--tmp-disk-table-size=256M"))
		}
	}
	return nil
}

func startControl(t testing.TB, name, daemon string, options []string) *Control {
	dir, err := os.MkdirTemp("", "control") // t.TempDir may be too long for a socket's name
	if err != nil {
		t.Fatal(err)
	}
	c := &Control{Name: name, Address: "unix(" + filepath.Join(dir, "socket") + ")", t: t, daemon: daemon, dir: dir}
	c.options = slices.Concat([]string{"--no-defaults", "--user=root", "--datadir=" + dir, "--tmpdir=" + dir, "--socket=" + filepath.Join(dir, "socket"),
		"--skip-networking", "--skip-stack-trace", "--character-set-server=utf8mb4", "--innodb-flush-log-at-trx-commit=0",
		"--innodb-stats-persistent=0", "--innodb-use-native-aio=0", "--innodb-flush-method=nosync"}, options)
	t.Cleanup(c.stop)
	c.Restart()
	return c
}

// Restart replaces the server, which may have crashed, with an empty one.
func (c *Control) Restart() {
	c.stop()
	if err := os.MkdirAll(c.dir, 0o700); err != nil {
		c.t.Fatal(err)
	}
	if c.Name == MySQL {
		if log, err := exec.Command(c.daemon, append(slices.Clip(c.options), "--initialize-insecure")...).CombinedOutput(); err != nil {
			c.t.Fatalf("%s made no data directory: %v\n%s", c.daemon, err, log)
		}
	}
	cmd := exec.Command(c.daemon, c.options...)
	var log strings.Builder
	cmd.Stderr = &log
	if err := cmd.Start(); err != nil {
		c.t.Fatal(err)
	}
	c.cmd = cmd
	for deadline := time.Now().Add(5 * time.Minute); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		if conn, err := net.Dial("unix", filepath.Join(c.dir, "socket")); err == nil {
			conn.Close()
			return
		}
	}
	c.stop()
	c.t.Fatalf("%s did not start:\n%s", c.daemon, &log)
}

func (c *Control) stop() {
	if c.cmd != nil {
		c.cmd.Process.Kill()
		c.cmd.Wait()
		c.cmd = nil
	}
	os.RemoveAll(c.dir)
}
