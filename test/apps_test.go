package test

import (
	"crypto/sha1"
	"fmt"
	"net"
	"os/exec"
	"testing"

	"github.com/varvedb/varve/internal/lab/localcluster"
	"github.com/varvedb/varve/internal/lab/localcluster/clustertest"
)

const (
	python  = "/usr/bin/python3" // the one that sees Debian's packages
	jdbcJar = "/usr/share/java/mariadb-java-client.jar"
)

// applications are the programs in testdata/apps. Each checks its own answers, and
// passes on MariaDB 10.11 too.
var applications = map[string]struct{ installed, command []string }{
	"sqlalchemy":   {[]string{python, "-c", "import pymysql, sqlalchemy"}, []string{python, "-B", "with_sqlalchemy.py"}},
	"django":       {[]string{python, "-c", "import django, MySQLdb"}, []string{python, "-B", "with_django"}},
	"mysql2":       {[]string{"node", "-e", "require('mysql2')"}, []string{"node", "with_mysql2.js"}},
	"knex":         {[]string{"node", "-e", "require('knex')"}, []string{"node", "with_knex.js"}},
	"sequelize":    {[]string{"node", "-e", "require('sequelize')"}, []string{"node", "with_sequelize.js"}},
	"activerecord": {[]string{"ruby", "-e", "require 'active_record'; require 'mysql2'"}, []string{"ruby", "with_activerecord.rb"}},
	"gorm":         {[]string{"go", "-C", "with_gorm", "mod", "download"}, []string{"go", "-C", "with_gorm", "run", "."}},
	"jdbc":         {[]string{"javap", "-cp", jdbcJar, "org.mariadb.jdbc.Driver"}, []string{"java", "-Dfile.encoding=UTF-8", "-cp", jdbcJar, "WithJDBC.java"}},
}

// tenant is a database, and an account of the same name that may use nothing else.
type tenant struct{ address, name string }

const tenantPassword = "a long secret"

// TestApplications runs each driver as a tenant of a cluster: once at the node that
// owns its database, and once at a node that forwards. There its account has only the hash that release 0.2.0 stored.
func TestApplications(t *testing.T) {
	t.Parallel()
	r, nodes := startQuickCluster(t)
	root := clustertest.Connect(t, nodes[0].MySQL, "")
	once := sha1.Sum([]byte(tenantPassword))
	identified := []string{"BY '" + tenantPassword + "'", fmt.Sprintf("WITH mysql_native_password AS '*%X'", sha1.Sum(once[:]))}
	asTenants := func(name string, run func(*testing.T, tenant)) {
		for i, route := range []string{"direct", "forwarded"} {
			t.Run(name+"/"+route, func(t *testing.T) {
				t.Parallel()
				db := name + "_" + route
				execute(t, root, fmt.Sprintf("CREATE DATABASE %[1]s; CREATE USER %[1]s IDENTIFIED %s; GRANT ALL ON %[1]s.* TO %[1]s", db, identified[i]))
				if out, err := r.Command("admin", "move", db, "--to", nodes[0].Name, "--server", nodes[0].MySQL).CombinedOutput(); err != nil {
					t.Fatalf("%v: %s", err, out)
				}
				run(t, tenant{nodes[i].MySQL, db})
			})
		}
	}
	asTenants("go", withGoDriver)
	for name, app := range applications {
		asTenants(name, func(t *testing.T, as tenant) {
			skipIfMissing(t, runApplication(t, app.installed...))
			host, port, _ := net.SplitHostPort(as.address)
			must(t, runApplication(t, append(app.command, host, port, as.name, tenantPassword, as.name)...))
		})
	}
}

func runApplication(t *testing.T, command ...string) error {
	cmd := exec.CommandContext(t.Context(), command[0], command[1:]...)
	cmd.Dir = "testdata/apps"
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%v: %w\n%.6000s", cmd, err, output)
	}
	return nil
}

// startQuickCluster runs two nodes on a store that hardly delays.
func startQuickCluster(t *testing.T) (r *localcluster.Rig, nodes []*localcluster.Node) {
	r = clustertest.Start(t, "--latency", "1ms-5ms")
	etcd, err := r.StartEtcd(t.Context(), "127.0.0.1:0")
	must(t, err)
	for _, name := range []string{"node1", "node2"} {
		nodes = append(nodes, clustertest.StartNode(t, r, name, etcd.Join(name)...))
	}
	return r, nodes
}
