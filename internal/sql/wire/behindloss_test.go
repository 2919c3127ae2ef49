package wire_test

import (
	"crypto/tls"
	"testing"
)

const doomedUpdate, secondHalf = "update t set n = n + 1 where id = 1 and n < 1", "insert into t values (2, 0)"

// doomedClient has a transaction in which doomedUpdate gets 1213. It has waited for every reply so far.
func doomedClient(t *testing.T, capabilities uint32) (*rawClient, *rig) {
	r := newEncryptingRig(t)
	other := r.dial("root@/d").must("create table t (id int primary key, n int)", "insert into t values (1, 0)")
	c := r.dialRawWith(capabilities)
	c.expectAhead("ok", "begin")
	c.expectAhead("[0]", "select n from t where id = 1")
	other.must(doomedUpdate)
	return c, r
}

func TestCommandsInLaterTLSRecordsFailBehindALoss(t *testing.T) {
	c, _ := doomedClient(t, withTLS)
	queries := []string{doomedUpdate, secondHalf, "set @n = 1", "commit"}
	c.Conn.(*tls.Conn).NetConn().(*gatherer).toKeep = len(queries) - 1
	for _, query := range queries {
		c.Write(queryPackets(query))
	}
	c.expectReplies("1213 1213 1213 1213", queries...)
	c.expectAhead("[1]", "select count(*) from t")
}

func TestAClientThatHasReadItsLossNeedsNoRollback(t *testing.T) {
	closeStatement := append(header(0, 5), 0x19, 1, 0, 0, 0)
	for _, capabilities := range []uint32{0, withTLS} {
		c, _ := doomedClient(t, capabilities)
		c.Write(append(queryPackets(doomedUpdate), closeStatement...))
		c.expectReplies("1213", doomedUpdate)
		c.expectAhead("ok", secondHalf)
	}
}

func TestForwardedCommandsBehindALoss(t *testing.T) {
	TestCommandsInLaterTLSRecordsFailBehindALoss(t)
	TestAClientThatHasReadItsLossNeedsNoRollback(t)
}
