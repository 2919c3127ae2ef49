package storage_test

import "testing"

func TestKnownBugARebuildKeepsAValueOfAnUnusualOffset(t *testing.T) {
	// Shows as: does not support rebuilding column g
	newStaleFixture(t, "+05:20", "datetime", "at", "`at`").exec("alter table t comment ''")
}

// Release 0.1.0 took the reading in UTC for one in the writer's zone.
func TestKnownBugARebuildCorrectsATimestampMadeFromTextWithAnOffset(t *testing.T) {
	// Shows as: does not support rebuilding column g
	newStaleFixture(t, "Europe/Berlin", "timestamp", "left(s, 19)", "`s`").exec("alter table t comment ''")
}
