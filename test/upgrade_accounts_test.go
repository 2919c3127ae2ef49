package test

import (
	"testing"

	"github.com/varvedb/varve/internal/lab/localcluster/clustertest"
)

// Each stage grants and revokes through every node, and asks every node at once what the account may do.
func TestUpgradeKeepsEveryGrantAndRevocation(t *testing.T) {
	c := startOlderBuild(t, *previous)
	run := func(through, script string) { execute(t, clustertest.Connect(t, c.members[through].mysql, ""), script) }
	run(names[1], "CREATE DATABASE shop; CREATE TABLE shop.kept (id INT PRIMARY KEY); CREATE TABLE shop.lent (id INT PRIMARY KEY); "+
		"CREATE ROLE staff; GRANT SELECT ON shop.kept TO staff; CREATE USER ann; GRANT staff TO ann; CREATE USER early IDENTIFIED BY 'p'")
	// A password that is set during the roll must work on the older nodes as it always did, with neither TLS nor an RSA key.
	expectPlugin := func(stage, statement, user, want string) {
		var got string
		run(names[0], statement)
		err := clustertest.Connect(t, c.members[names[0]].mysql, "").QueryRow("SELECT plugin FROM mysql.user WHERE user = ?", user).Scan(&got)
		if got != want {
			t.Errorf("%s, %s has %q: %v", stage, user, got, err)
		}
		for _, name := range names {
			if err := c.connectAs(user+":p", c.members[name]).Ping(); err != nil {
				t.Errorf("%s, %s cannot log in at %s: %v", stage, user, name, err)
			}
		}
	}
	expect := func(stage, table string, allowed bool) {
		for _, name := range names {
			if _, err := c.connectAs("ann", c.members[name]).Exec("SELECT * FROM shop." + table); (err == nil) != allowed {
				t.Errorf("%s, reading %s through %s gave %v", stage, table, name, err)
			}
		}
	}
	check := func(stage, owner string) {
		c.await("the system database has moved", func() bool {
			_, err := c.varve(owner, "move", "mysql", "--to", owner)
			return err == nil
		})
		for i, through := range names {
			run(through, "GRANT SELECT ON shop.lent TO ann")
			expect(stage, "lent", true)
			run(names[(i+1)%len(names)], "REVOKE SELECT ON shop.lent FROM ann")
			expect(stage, "lent", false)
		}
		expect(stage, "kept", true)
	}
	replace := func(build string, names ...string) {
		for _, name := range names {
			c.members[name].Stop()
			c.rig.UseBuild(name, build)
			c.start(name)
		}
	}
	replace(thisBuild, names[0])
	check("with an older owner", names[1])
	check("with older readers", names[0])
	expectPlugin("during the roll", "CREATE USER meanwhile IDENTIFIED BY 'p'", "meanwhile", "mysql_native_password")
	replace(*previous, names[0])
	check("after rolling back", names[0])
	replace(thisBuild, names...)
	_, err := c.varve(names[0], "upgrade", "--yes")
	c.must(err)
	check("after the upgrade", names[2])
	expectPlugin("after the upgrade", "CREATE USER late IDENTIFIED BY 'p'", "late", "caching_sha2_password")
	expectPlugin("with its old password", "DO 0", "early", "mysql_native_password")
	expectPlugin("with a new password", "ALTER USER early IDENTIFIED BY 'p'", "early", "caching_sha2_password")
}
