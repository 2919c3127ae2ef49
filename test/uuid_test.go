package test

import (
	"fmt"
	"testing"
)

func TestTheStoreReservesTheTagOfAShortUUID(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	s := startSite(t, "--store", "file://"+dir)
	s.commit("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", "SET cte_max_recursion_depth = 2000",
		"INSERT INTO d.t WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 2000) SELECT i FROM n",
		"ALTER TABLE d.t ADD u BIGINT UNSIGNED DEFAULT (UUID_SHORT()) UNIQUE", "INSERT INTO d.t (id) VALUES (0)")
	var tag uint64
	must(t, s.root.QueryRow("SELECT MAX(u % (1 << 22)) FROM d.t").Scan(&tag))
	readFile(t, fmt.Sprintf("%s/system/tag/%06x", dir, tag))
}
