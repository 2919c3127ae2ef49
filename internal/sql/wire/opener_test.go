package wire_test

import (
	"testing"

	"github.com/varvedb/varve/internal/sql/wire"
)

const (
	multiResults = 3 << 16
	strayInsert  = "insert into t values (1)"
	badSet       = "set autocommit = 0, time_zone = 'nonsense'"
)

func newOpenerRig(t *testing.T) (*rig, *client) {
	r := newRig(t, wire.Config{})
	return r, r.dial("root@/d").must("create table t (id int)",
		"create procedure opens() begin signal sqlstate '45000'; start transaction; end",
		"create function interrupted() returns int no sql begin signal sqlstate '70100' set mysql_errno = 1317; return 1; end",
		"create procedure nests() call opens()",
		"create procedure ends() begin signal sqlstate '45000'; start transaction; do 1; commit; end")
}

func TestNothingCommitsBehindAnOpenerThatHasFailed(t *testing.T) {
	r, observer := newOpenerRig(t)
	// If the failure is no mistake of the client's, even one that has heard of it must not go on.
	for opener, certain := range map[string]bool{
		"xa start 'x'": true, "set autocommit = 0, @x = interrupted()": true, "do interrupted(); begin": true,
		badSet: false, "set @@session.autocommit = off, nonsense = 1": false, "start transaction nonsense": false,
		"do nonsense; begin": false, "execute bad": false, "commit and chain nonsense": false,
		"set autocommit = 1 - 1, nonsense = 1": false, "set autocommit = off, nonsense = @@autocommit = 1": false,
		"call opens()": false, "call nests()": false, "call absent()": false, "execute absent": false, "set autocommit = nonsense": false,
	} {
		for _, ahead := range []bool{true, false} {
			if !ahead && !certain {
				continue
			}
			c := r.dialRawWith(multiResults)
			c.expectAhead("ok", `prepare bad from "`+badSet+`"`)
			queries := []string{opener, strayInsert, strayInsert, "commit"}
			if ahead {
				c.Write(queryPackets(queries...))
			}
			for _, query := range queries {
				if !ahead {
					c.Write(queryPackets(query))
				}
				if reply := c.read(); reply != nil && reply[0] != 0xff {
					t.Errorf("behind %q, sent ahead %t, %q has succeeded", opener, ahead, query)
				}
			}
			observer.expect("empty", "delete from t returning id")
		}
	}
}

func TestAClientGoesOnAfterAnOpenerThatHasFailed(t *testing.T) {
	r, observer := newOpenerRig(t)
	c := r.dialRawWith(multiResults)
	for _, step := range [][2]string{
		{"1317", "do interrupted(); begin"}, {"[1]", "select 1"}, {"ok", "rollback"}, {"ok", strayInsert},
		{"1317", "do interrupted(); begin"}, {"ok", "begin"}, {"ok", "commit"}, {"ok", strayInsert},
		{"1644", "call opens(); do 1"}, {"ok", strayInsert},
		{"1317", "do interrupted(); begin; commit"}, {"1064", "begin nonsense"}, {"ok", strayInsert},
		{"1317", "set autocommit = 0, @x = interrupted()"}, {"ok", "set autocommit = 0"}, {"ok", strayInsert}, {"ok", "set autocommit = 1"}, {"ok", strayInsert},
	} {
		c.expectAhead(step[0], step[1])
	}
	c.expectAhead("1644 ok 1064 ok", "call ends()", strayInsert, "selec", strayInsert)
	c.expectAhead("1064 50001 50001 ok", "begin nonsense", strayInsert, "commit", strayInsert)
	c.expectAhead("1298 ok 50001", badSet, "rollback", strayInsert)
	r.dialRaw().expectAhead("ok 1231 ok 50001", "begin", "set autocommit = nonsense", "rollback", strayInsert)
	pooled := r.dialRaw()
	pooled.expectAhead("ok 1644 ok", "begin", "call nests()", "rollback")
	pooled.expectAhead("[9]", "select count(*) from t")
	observer.expect("(9)", "select count(*) from t")
}

// The commit that BEGIN or AND CHAIN makes first is refused.
func TestNothingCommitsBehindAChainThatHasFailed(t *testing.T) {
	for _, opener := range []string{"commit and chain", "begin"} {
		r, observer := newOpenerRig(t)
		c := r.dial("root@/d").must("begin", strayInsert)
		observer.must("alter database d read only = 1")
		if c.run(opener) == "ok" {
			t.Fatalf("%s has succeeded", opener)
		}
		observer.must("alter database d read only = 0")
		c.expect("error 50001", strayInsert)
		observer.expect("empty", "select * from t")
	}
}

func TestForwardedOpenersThatHaveFailed(t *testing.T) {
	TestNothingCommitsBehindAnOpenerThatHasFailed(t)
	TestAClientGoesOnAfterAnOpenerThatHasFailed(t)
}
