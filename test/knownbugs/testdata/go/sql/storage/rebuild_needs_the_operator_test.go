package storage_test

import "testing"

func TestKnownBugARebuildKeepsAValueOfAnUnusualOffset(t *testing.T) {
	// Shows as: does not support rebuilding column g
	newStaleFixture(t, "+05:20", "datetime", "at", "`at`").exec("alter table t comment ''")
}
