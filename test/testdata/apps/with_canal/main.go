// This follows a feed with go-mysql's canal from a GTID set, and prints what it hears, until a table called "finished" is made.
//
//	go run . HOST:PORT USER PASSWORD GTIDS
package main

import (
	"fmt"
	"log"
	"log/slog"
	"os"

	"github.com/go-mysql-org/go-mysql/canal"
	"github.com/go-mysql-org/go-mysql/mysql"
	"github.com/go-mysql-org/go-mysql/replication"
)

type printer struct{ canal.DummyEventHandler }

func (*printer) OnRow(e *canal.RowsEvent) error {
	fmt.Println(e.Action, e.Table, e.Rows)
	return nil
}

func (*printer) OnTableChanged(_ *replication.EventHeader, database, table string) error {
	fmt.Println("changed", database+"."+table)
	if table == "finished" {
		os.Exit(0)
	}
	return nil
}

func main() {
	cfg := canal.NewDefaultConfig()
	cfg.Addr, cfg.User, cfg.Password = os.Args[1], os.Args[2], os.Args[3]
	cfg.Dump.ExecutionPath, cfg.DisableRetrySync, cfg.Logger = "", true, slog.New(slog.DiscardHandler)
	c, err := canal.NewCanal(cfg)
	if err != nil {
		log.Fatal(err)
	}
	if err := c.CheckBinlogRowImage("FULL"); err != nil {
		log.Fatal(err)
	}
	from, err := mysql.ParseMysqlGTIDSet(os.Args[4])
	if err != nil {
		log.Fatal(err)
	}
	c.SetEventHandler(&printer{})
	log.Fatal(c.StartFromGTID(from))
}
