package test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/go-mysql-org/go-mysql/client"
)

func TestStalledReadersOfAFeedGiveWayToANeighbour(t *testing.T) {
	t.Parallel()
	s := startSite(t, "--memory", "256MiB")
	s.commit("CREATE DATABASE shop", "CALL varve.set_feed('shop', 'on')", "CREATE TABLE shop"+photoTable, "CREATE USER reader", "GRANT SELECT, REPLICATION SLAVE ON shop.* TO reader")
	for i := range 40 {
		s.commit(fmt.Sprintf("INSERT INTO shop.photo VALUES (%d, REPEAT(MD5(%[1]d), 65000))", i))
	}
	for id := range byte(10) {
		c, err := client.Connect(s.MySQL, "reader", "", "")
		must(t, err)
		defer c.Close()
		_, err = c.Execute("SET net_write_timeout = 7200, @source_binlog_checksum = 'CRC32'")
		must(t, err)
		files, err := c.Execute("SHOW BINARY LOGS")
		must(t, err)
		first, err := files.GetString(0, 0)
		must(t, err)
		c.ResetSequence()
		must(t, c.WritePacket(append([]byte{0, 0, 0, 0, 0x12, 4, 0, 0, 0, 0, 0, id + 2, 0, 0, 0}, first...))) // COM_BINLOG_DUMP
		time.Sleep(300 * time.Millisecond)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	must(t, s.root.QueryRowContext(ctx, "SELECT image FROM shop.photo WHERE title = '0'").Scan(new([]byte)))
}
