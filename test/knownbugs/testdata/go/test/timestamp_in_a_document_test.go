package test

import "testing"

func TestKnownBugATimestampInADocumentIsADatetime(t *testing.T) {
	m := newMoving(t, startOldMySQL(t), startLoneNode(t), "shop")
	m.inSession("CREATE TABLE t (at TIMESTAMP, doc JSON); INSERT INTO t VALUES (NOW(), JSON_ARRAY(at))")
	m.start().expect(0)
	const query = "SELECT CONCAT_WS(' and ', JSON_TYPE(doc->'$[0]'), JSON_TYPE(JSON_EXTRACT(JSON_ARRAY(at), '$[0]'))) FROM t"
	if theirs, ours := rowsInOrder(t, m.source, query)[0][0], rowsInOrder(t, m.target, query)[0][0]; theirs != ours {
		// Shows as: MySQL says TIMESTAMP and TIMESTAMP, and Varve DATETIME and DATETIME
		t.Errorf("MySQL says %s, and Varve %s", theirs, ours)
	}
}
