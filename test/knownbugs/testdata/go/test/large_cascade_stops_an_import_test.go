package test

import (
	"strings"
	"testing"
)

func TestKnownBugALargeCascadeStopsAnImport(t *testing.T) {
	m := newMoving(t, startOldMariaDB(t), startLoneNode(t), "shop")
	m.inSession("CREATE TABLE account (id INT PRIMARY KEY); INSERT INTO account VALUES (1);" +
		"CREATE TABLE event (id INT PRIMARY KEY, account INT, body TEXT, FOREIGN KEY (account) REFERENCES account (id) ON DELETE CASCADE);" +
		"INSERT INTO event SELECT seq, 1, REPEAT(MD5(seq), 30) FROM seq_1_to_150000")
	m.copyThenStop()
	feed := m.varve("feed", m.name, "on")
	eventually(t, "the feed is on", feed.hasEnded)
	m.inSession("DELETE FROM account; SET GLOBAL read_only = ON")
	cutover := m.varve("cutover", m.name)
	eventually(t, "the cutover has ended", cutover.hasEnded)
	if !strings.Contains(cutover.output(), "is open for writes") {
		// Shows as: transaction is too large
		t.Errorf("the cutover has failed: %s", cutover.output())
	}
}
