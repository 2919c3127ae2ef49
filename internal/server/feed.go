package server

import (
	"cmp"
	"context"
	"math"
	"strconv"

	"github.com/varvedb/varve/internal/sql/feed"
	"github.com/varvedb/varve/internal/sql/session"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// addFeedCommands adds the procedures behind varve feed, varve log and varve cutover: see docs/feed.md.
func (p *Process) addFeedCommands(commands map[string]session.Command) {
	commands["set_feed"] = session.Command{Args: 2, Run: func(ctx context.Context, args []string) ([][]string, error) {
		return p.engine.Feeds().Switch(ctx, args)
	}}
	commands["import_status"] = session.Command{Args: 1, Columns: []string{"json"}, Run: func(ctx context.Context, args []string) ([][]string, error) {
		return p.engine.Feeds().ImportStatus(ctx, args)
	}}
	commands["list_commits"] = session.Command{Args: 2, Optional: 4, Columns: feed.ListColumns, Run: coded(p.listCommits)}
}

// listCommits takes a database, since when, until when, a table, the least rows, and the most lines.
func (p *Process) listCommits(ctx context.Context, args []string) (_ [][]string, err error) {
	const mostLines = 100_000
	l, now := feed.Listing{Database: args[0], Until: math.MaxInt64, Table: args[3]}, p.system.Now()
	if l.Since, err = parseTime(args[1], now); err == nil && args[2] != "" {
		l.Until, err = parseTime(args[2], now)
	}
	if err != nil {
		return nil, err
	}
	if l.LeastRows, err = strconv.Atoi(cmp.Or(args[4], "0")); err == nil {
		l.Limit, err = strconv.Atoi(cmp.Or(args[5], "1000"))
	}
	if err != nil || l.Limit < 1 || l.Limit > mostLines {
		return nil, sqlerr.WrongArguments.New("The rows must be a number, and the limit one from 1 to %d", mostLines)
	}
	return p.engine.Feeds().List(ctx, l)
}
