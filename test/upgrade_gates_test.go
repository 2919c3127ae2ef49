package test

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/lab/localcluster/clustertest"
)

func TestUpgradeComesBeforeTemporaryTablesLocksAndSecondPasswords(t *testing.T) {
	t.Parallel()
	_, node := serveBucket(t, filepath.Join(unzipped(t, "testdata/releases/0a20bc70.zip"), "store"), thisBuild)
	address := node.MySQL
	execute(t, clustertest.Connect(t, address, ""), "CREATE USER app IDENTIFIED BY 'a'; CREATE DATABASE shop")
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
