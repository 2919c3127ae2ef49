package test

import (
	"crypto/x509"
	"encoding/pem"
	"net"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/lab/localcluster/clustertest"
)

// oracle returns a command of one of Oracle's clients, which are under the prefix in VARVE_TEST_MYSQL. It is
// given no plugin files, so MySQL 9's then lacks mysql_native_password.
func (c tools) oracle(user, password, name string, args ...string) (program string, all []string) {
	login := filepath.Join(c.t.TempDir(), "login.cnf") // a password among the arguments would draw a warning
	must(c.t, os.WriteFile(login, []byte("[client]\nuser="+user+"\npassword="+password+"\n"), 0o600))
	return oracleProgram(name), append([]string{"--defaults-file=" + login, "--host", c.host, "--port", c.port,
		"--default-character-set", "utf8mb4", "--plugin-dir", c.t.TempDir()}, args...)
}

func oracleProgram(name string) string {
	return filepath.Join(os.Getenv("VARVE_TEST_MYSQL"), "bin", name)
}

// startOracleTools has a node that offers TLS.
func startOracleTools(t *testing.T) tools {
	t.Parallel()
	need(t, oracleProgram("mysql"), oracleProgram("mysqldump"))
	web := httptest.NewTLSServer(nil) // for its certificate
	web.Close()
	key, err := x509.MarshalPKCS8PrivateKey(web.TLS.Certificates[0].PrivateKey)
	must(t, err)
	dir := t.TempDir()
	must(t, os.WriteFile(dir+"/cert", pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: web.Certificate().Raw}), 0o600))
	must(t, os.WriteFile(dir+"/key", pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600))
	node := clustertest.StartNode(t, clustertest.Start(t, "--latency", "1ms-5ms"), "node", "--tls-cert", dir+"/cert", "--tls-key", dir+"/key")
	host, port, _ := net.SplitHostPort(node.MySQL)
	return tools{t, host, port}
}

func (c tools) oracleAsRoot(input, name string, args ...string) string {
	c.t.Helper()
	program, all := c.oracle("root", "", name, args...)
	return c.run(input, program, all...)
}

func TestOracleClientsLogIn(t *testing.T) {
	c := startOracleTools(t)
	c.oracleAsRoot("CREATE USER new IDENTIFIED WITH mysql_native_password BY 'p', by_tls IDENTIFIED BY 'p', by_rsa IDENTIFIED BY 'p'", "mysql")
	const clear, encrypted = "--ssl-mode=DISABLED", "--ssl-mode=REQUIRED"
	for _, step := range []struct{ user, password, flags, want string }{
		{"root", "", clear, "root@%"},
		{"new", "p", clear, "new@%"},
		{"new", "p", encrypted, "new@%"},
		{"new", "wrong", clear, "ERROR 1045"},
		{"new", "wrong", encrypted, "ERROR 1045"},
		{"by_tls", "wrong", encrypted, "ERROR 1045"},
		{"by_tls", "p", encrypted, "by_tls@%"},
		{"by_rsa", "wrong", clear + " --get-server-public-key", "ERROR 1045"},
		{"by_rsa", "p", clear + " --get-server-public-key", "by_rsa@%"},
		{"by_rsa", "p", clear, "by_rsa@%"}, // the node has remembered it
	} {
		program, args := c.oracle(step.user, step.password, "mysql", append(strings.Fields(step.flags), "--skip-column-names", "--execute", "SELECT CURRENT_USER()")...)
		if got, _ := exec.CommandContext(t.Context(), program, args...).CombinedOutput(); !strings.HasPrefix(string(got), step.want) {
			t.Errorf("%+v: %s", step, got)
		}
	}
}

// MySQL's client will send a password only over TLS, unless it is told to fetch the RSA key.
func TestOracleClientsLogInOnTheDefaults(t *testing.T) {
	t.Parallel()
	need(t, oracleProgram("mysql"))
	host, port, _ := net.SplitHostPort(clustertest.StartNode(t, clustertest.Start(t, "--latency", "1ms-5ms"), "node").MySQL)
	c := tools{t, host, port}
	c.oracleAsRoot("CREATE USER salted IDENTIFIED BY 'p'", "mysql")
	program, args := c.oracle("salted", "p", "mysql", "--skip-column-names")
	if got := c.run("SELECT CURRENT_USER()", program, args...); !strings.HasPrefix(got, "salted@%") {
		t.Error(got)
	}
}

func TestOracleClientsDumpAndReload(t *testing.T) {
	c := startOracleTools(t)
	load := func(database, script string) {
		c.oracleAsRoot("CREATE DATABASE "+database, "mysql")
		c.oracleAsRoot(script, "mysql", database)
	}
	load("shop", readFile(t, "testdata/shop.sql"))
	for name, flags := range map[string][]string{"locked": nil, "snapshot": {"--single-transaction", "--hex-blob"}} {
		dump := func(database string) string {
			return c.oracleAsRoot("", "mysqldump", append(flags, "--routines", "--skip-comments", database)...)
		}
		original := dump("shop")
		load(name, original)
		if diff := diffLines(original, dump(name)); diff != "" {
			t.Errorf("the dump of %s (-original +reloaded):\n%.3000s", name, diff)
		}
		got := c.oracleAsRoot(readFile(t, "testdata/questions.sql"), "mysql", name)
		if diff := diffLines(readFile(t, "testdata/answers.txt"), got); diff != "" {
			t.Errorf("%s (-want +got):\n%s", name, diff)
		}
	}
}

func TestOracleClientsDumpKeepsTheStringsOfExpressionsInEveryServer(t *testing.T) {
	c := startOracleTools(t)
	const probe = "USE shop; INSERT INTO t (s) VALUES ('xjpg'); SELECT * FROM t; DELETE FROM t"
	want := c.oracleAsRoot(`CREATE DATABASE shop COLLATE utf8mb4_general_ci; CREATE TABLE shop.t (s TEXT, b BLOB DEFAULT ('é'), city TEXT DEFAULT ('Köln''s'),
		price TEXT AS (UPPER(CONCAT(s, ' €\n'))) STORED, photo BOOL AS (s REGEXP '\\.jpg$') STORED, CHECK (city = 'Köln''s'));`+probe, "mysql")
	dump := c.oracleAsRoot("", "mysqldump", "--no-tablespaces", "--databases", "shop")
	for _, into := range []tools{c, toolsAt(t, startOldMariaDB(t).address), toolsAt(t, startOldMySQL(t).address)} {
		into.mariadb(dump, "mariadb")
		if got := into.mariadb(probe, "mariadb", "--default-character-set=utf8mb4"); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
	c.mariadb(c.oracleAsRoot("", "mysqldump", "--no-tablespaces", "--default-character-set=latin1", "--databases", "shop"), "mariadb")
	if got := c.oracleAsRoot(probe, "mysql"); got != want {
		t.Errorf("from a dump in latin1, got %s, want %s", got, want)
	}
}
