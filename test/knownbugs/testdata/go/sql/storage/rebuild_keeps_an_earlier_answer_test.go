package storage_test

import "testing"

// Each first expression gives what release 0.1.0 stored for the second.
func TestKnownBugARebuildCorrectsAnHourThatIsRightOnlyInAnotherZone(t *testing.T) {
	// Shows as: got: 18 want: 3
	f := newStaleFixture(t, "+09:00", "int", "18", "hour(`s`)")
	f.exec("set time_zone = '+09:00'", "alter table t comment ''")
	f.expect("select g from t", "3")
}

func TestKnownBugARebuildRespellsWhatUnixTimestampGave(t *testing.T) {
	// Shows as: got: ok 1 want: error 1062
	f := newStaleFixture(t, "+00:00", "varchar(40)", "round(n / 7, 4)", "unix_timestamp(from_unixtime(`n`)) / 7")
	f.exec("alter table t comment ''")
	f.expect("insert into t (id) values (2)", "error 1062")
}
