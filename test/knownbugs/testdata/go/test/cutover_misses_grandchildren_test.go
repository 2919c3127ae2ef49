package test

import "testing"

func TestKnownBugCutoverMissesACascadeToGrandchildren(t *testing.T) {
	m := newMoving(t, startOldMySQL(t), startLoneNode(t), "shop")
	m.inSession(`CREATE TABLE a (id INT PRIMARY KEY); INSERT INTO a VALUES (1);
		CREATE TABLE b (k VARCHAR(9) PRIMARY KEY, a INT, FOREIGN KEY (a) REFERENCES a (id) ON DELETE CASCADE); INSERT INTO b VALUES ('x', 1);
		CREATE TABLE c (id INT PRIMARY KEY, k CHAR(9), FOREIGN KEY (k) REFERENCES b (k) ON DELETE CASCADE); INSERT INTO c VALUES (1, 'x')`)
	m.start("--follow").untilItSays(readyForCutover).kill()
	m.inSession("DELETE FROM a")
	m.cutOver(0)
	const count = "SELECT COUNT(*) FROM c"
	if theirs, ours := rowsInOrder(t, m.source, count)[0][0], rowsInOrder(t, m.target, count)[0][0]; theirs != ours {
		// Shows as: the source has 1 rows, and Varve 0
		t.Errorf("the source has %s rows, and Varve %s", theirs, ours)
	}
}
