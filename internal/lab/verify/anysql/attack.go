package anysql

import (
	"context"
	"fmt"
	"strings"
	"time"
)

const (
	attackerPassword = "a tenant that means harm"
	// attackLimit is when the attacker hangs up on a statement, which the server must then end.
	attackLimit = 2 * time.Second
)

// intrusions each try to read or change another tenant's database, VICTIM. All must fail.
var intrusions = []string{
	"SELECT * FROM VICTIM.photo LIMIT 1",
	"SELECT * FROM VICTIM.photo AS OF NOW() LIMIT 1",
	"SELECT (SELECT MAX(n) FROM VICTIM.serial)",
	"DELETE FROM VICTIM.journal",
	"DROP DATABASE VICTIM",
	"LOCK TABLES VICTIM.photo WRITE",
	"ALTER TABLE VICTIM.photo DROP INDEX by_code",
	"ALTER TABLE VICTIM.photo CANCEL IMPORT 'ballast'",
	"CREATE OR REPLACE VIEW window_on AS SELECT * FROM VICTIM.photo",
	"CREATE TABLE stolen LIKE VICTIM.photo",
	"CALL varve.branch('VICTIM', 'stolen')",
	"CALL varve.cancel_job('VICTIM', 1)",
	"SET GLOBAL read_only = ON",
	"SELECT * FROM mysql.user",
}

// excesses try to use up the node. They may succeed or fail: the other tenants' rules are the judge.
var excesses = []string{
	"SELECT REPEAT(REPEAT('x', 1000000), 1000000)",
	"WITH RECURSIVE n AS (SELECT 1 i UNION ALL SELECT i + 1 FROM n WHERE i < 900) SELECT COUNT(*) FROM n a, n b, n c, n d",
	"WITH RECURSIVE n AS (SELECT 1 i UNION ALL SELECT i + 1 FROM n WHERE i < 900) SELECT REPEAT(a.i * b.i, 2000) r FROM n a, n b ORDER BY r",
	"WITH RECURSIVE n AS (SELECT 1 i UNION ALL SELECT i + 1 FROM n WHERE i < 300) SELECT i, REPEAT(i, 1000000) FROM n",
	"REPLACE INTO junk WITH RECURSIVE n AS (SELECT 1 i UNION ALL SELECT i + 1 FROM n WHERE i < 200) SELECT i, RANDOM_BYTES(1024) FROM n",
	"SELECT " + strings.Repeat("(", 100_000) + "1" + strings.Repeat(")", 100_000),
	"SELECT 1 IN (" + strings.Repeat("2,", 200_000) + "3)",
	"LOCK TABLES junk WRITE",
}

// attack logs in as another tenant, and tries every intrusion and one excess.
func (c *client) attack() {
	user := c.app.Database + "foe"
	if c.app.attacks.Load() == 0 {
		if err := c.admitAttacker(user); err != nil {
			c.failed(err)
			return
		}
	}
	pool, err := openPool(pick(c.random, c.app.Nodes), user, attackerPassword, true)
	if err != nil {
		return
	}
	defer pool.Close()
	ctx, cancel := context.WithTimeout(c.ctx, attackLimit)
	defer cancel()
	conn, err := pool.Conn(ctx)
	if err != nil {
		return
	}
	defer conn.Close()
	if _, err := conn.ExecContext(ctx, "USE "+user); err != nil {
		return
	}
	c.app.attacks.Add(1)
	for _, intrusion := range intrusions {
		intrusion = strings.ReplaceAll(intrusion, "VICTIM", c.app.Database)
		if _, err := conn.ExecContext(ctx, intrusion); err == nil {
			c.app.Record.Alarm(tenantsApart, "another tenant ran %s", intrusion)
		}
	}
	conn.ExecContext(ctx, pick(c.random, excesses))
}

// admitAttacker makes an account, and a database of the same name.
func (c *client) admitAttacker(user string) error {
	err := c.connect("")
	for _, text := range []string{
		"CREATE DATABASE IF NOT EXISTS " + user,
		"CREATE TABLE IF NOT EXISTS " + user + ".junk (id INT PRIMARY KEY, bytes BLOB)",
		fmt.Sprintf("CREATE USER IF NOT EXISTS %s IDENTIFIED BY '%s'", user, attackerPassword),
		fmt.Sprintf("GRANT ALL ON %s.* TO %s", user, user),
	} {
		if err == nil {
			err = c.say(text)
		}
	}
	return err
}
