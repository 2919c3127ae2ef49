package server_test

import (
	"database/sql"
	"fmt"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/lab/simstore"
)

func TestAStoppingNodeEndsADumpOnlyWhereTheToolNotices(t *testing.T) {
	cfg := config(simstore.NewMemory(), "127.0.0.1:0", "")
	cfg.StopPatience = time.Hour
	p, err := startWith(t.Context(), t, cfg)
	must(t, err)
	must(t, exec(p, "root", "create database d; create table d.t (n int); create view d.v as select 1"))
	tools, err := sql.Open("mysql", fmt.Sprintf("root@tcp(%s)/d?connectionAttributes=program_name:mariadb-dump", p.MySQLAddr))
	must(t, err)
	defer tools.Close()
	tools.SetMaxIdleConns(0)
	connect := func() client {
		conn, err := tools.Conn(t.Context())
		must(t, err)
		t.Cleanup(func() { conn.Close() })
		return client{t, conn}
	}
	early, late, stopped := connect(), connect(), make(chan struct{})
	go func() {
		defer close(stopped)
		p.Close()
	}()
	eventually(t, "new dumps to be refused", func() bool { return tools.Ping() != nil })
	early.refused("SELECT /*!40001 SQL_NO_CACHE */ `n` FROM `t`", "50003")
	late.run("show tables")
	late.run("show create table v")
	late.conn.Close()
	<-stopped
}
