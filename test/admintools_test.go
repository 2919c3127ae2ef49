package test

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/lab/localcluster/clustertest"
)

func TestAdminTools(t *testing.T) {
	t.Parallel()
	node := clustertest.StartNode(t, clustertest.Start(t, "--latency", "1ms"), "node")
	_, err := clustertest.Connect(t, node.MySQL, "").Exec(`create database shop; create table shop.t (id int primary key); insert into shop.t values (1);
		create user app identified by 'pw'; grant all on shop.* to app`)
	must(t, err)
	host, port, _ := net.SplitHostPort(node.MySQL)
	expect := func(t *testing.T, want, program string, args ...string) {
		need(t, program)
		cmd := exec.CommandContext(t.Context(), program, append([]string{"-h", host, "-P", port, "-uapp", "-ppw"}, args...)...)
		cmd.Env = append(os.Environ(), "HOME="+t.TempDir())
		if out, err := cmd.CombinedOutput(); err != nil || !regexp.MustCompile(want).Match(out) {
			t.Errorf("%s %q: %v\n%s", program, args, err, out)
		}
	}
	t.Run("mysqladmin", func(t *testing.T) {
		expect(t, `(?s)Uptime: [1-9]\d*  Threads: [1-9]\d*  Questions: [1-9].*show processlist.*Bytes_sent +\| [1-9].*mysqld is alive`,
			"mysqladmin", "status", "processlist", "extended-status", "ping")
	})
	t.Run("mycli", func(t *testing.T) { expect(t, `Uptime:\s+[1-9]`, "mycli", "shop", "-e", "status") })
	t.Run("phpMyAdmin", func(t *testing.T) {
		get := startPHPMyAdmin(t, host, port)
		broken := regexp.MustCompile(`#\d{4} - [^<]*|Fatal error[^<]*|Division by zero|(Warning|Error)</strong> in[^<]*`)
		for _, server := range []string{"1", "2"} {
			for _, route := range strings.Fields(`/ /server/status /server/status/queries /server/status/variables /server/status/processes /server/status/advisor
				/server/databases&statistics=1 /server/variables /server/privileges /database/structure&db=shop /database/events&db=shop
				/sql&db=shop&table=t&pos=0 /table/structure&db=shop&table=t`) {
				page := get("/index.php?server=" + server + "&route=" + route)
				if broken.MatchString(page) || !strings.Contains(page, `id="page_content"`) {
					t.Errorf("%s, for account %s: %s", route, server, broken.FindString(page))
				}
			}
		}
	})
}

// startPHPMyAdmin serves a copy of Debian's package, whose first server logs in as root and whose second as a tenant.
func startPHPMyAdmin(t *testing.T, host, port string) (get func(path string) string) {
	const installed = "/usr/share/phpmyadmin"
	need(t, "php")
	_, err := os.Stat(installed)
	skipIfMissing(t, err)
	dir, address := filepath.Join(t.TempDir(), "site"), clustertest.FreeAddress(t)
	must(t, exec.Command("cp", "-r", installed, dir).Run())
	paths, config := filepath.Join(dir, "libraries", "vendor_config.php"), filepath.Join(dir, "config.inc.php")
	moved := strings.NewReplacer("/etc/phpmyadmin/config.inc.php", config, "/var/lib/phpmyadmin/tmp/", t.TempDir()).Replace(readFile(t, paths))
	must(t, os.WriteFile(paths, []byte(moved), 0o644))
	const server = "$cfg['Servers'][%d] = ['auth_type' => 'config', 'host' => '%s', 'port' => %s, 'user' => '%s', 'password' => '%s', 'AllowNoPassword' => true];\n"
	settings := "<?php\n$cfg['VersionCheck'] = false;\n" + fmt.Sprintf(server, 1, host, port, "root", "") + fmt.Sprintf(server, 2, host, port, "app", "pw")
	must(t, os.WriteFile(config, []byte(settings), 0o644))

	php := exec.CommandContext(t.Context(), "php", "-d", "session.save_path="+t.TempDir(), "-S", address, "-t", dir)
	return serveHTTP(t, php, address)
}
