package test

import "testing"

func TestKnownBugMovingInMakesStringsOfDatesInDocuments(t *testing.T) {
	m := newMoving(t, startOldMySQL(t), startLoneNode(t), "shop")
	m.inSession("CREATE TABLE t (id INT PRIMARY KEY, doc JSON); INSERT INTO t VALUES (1, JSON_ARRAY(DATE '2027-01-04'))")
	m.start().expect(0)
	if kind := rowsInOrder(t, m.target, "SELECT JSON_TYPE(doc->'$[0]') FROM t")[0][0]; kind != "DATE" {
		// Shows as: the date has become a STRING
		t.Errorf("the date has become a %s", kind)
	}
}
