package test

import (
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/lab/localcluster/clustertest"
)

func TestUpgradeComesBeforeTemporaryTablesLocksAndSecondPasswords(t *testing.T) {
	needPreviousRelease(t)
	c := newCluster(t)
	c.rig.UseBuild(names[0], *previous)
	c.start(names[0])
	c.start(names[1])
	address := c.members[names[1]].mysql
	execute(t, clustertest.Connect(t, address, ""), "CREATE USER app IDENTIFIED BY 'a'; CREATE DATABASE shop; CALL varve.move('shop', '"+names[1]+"')")
	for _, statement := range []string{
		"CREATE TEMPORARY TABLE shop.x (id INT)", "CREATE USER other ACCOUNT LOCK", "ALTER USER app ACCOUNT LOCK",
		"ALTER USER app IDENTIFIED BY 'b' RETAIN CURRENT PASSWORD",
	} {
		_, err := clustertest.Connect(t, address, "").ExecContext(t.Context(), statement)
		if err == nil || !strings.Contains(err.Error(), "varve upgrade") {
			t.Errorf("%s: %v", statement, err)
		}
	}
}
