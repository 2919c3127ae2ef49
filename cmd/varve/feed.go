package main

import (
	"fmt"
	"strings"
	"text/tabwriter"
	"unicode"

	"github.com/spf13/cobra"
)

func newFeedCommand() *cobra.Command {
	// Off by default: see Switch in internal/sql/feed/feed.go.
	cmd := &cobra.Command{
		Use:   "feed DB on|off",
		Short: "Give a database a binary log, for replicas and change data capture",
		Long: `With this on, each commit also logs its old rows and its DDL. Any node then serves DB's changes
over MySQL's replication protocol, for the whole retention period, to an account that has
REPLICATION SLAVE ON DB.*. It is in force when the command returns.

Turning it off ends every reader at that commit, with error 1236. A reader cannot pass a time when
it was off, and has to begin again from a dump.`,
		Example: `  varve feed shop on
  varve feed shop off`,
		Args: cobra.ExactArgs(2),
	}
	return adminCommand(cmd, func(admin adminOptions, args []string) (any, string, error) {
		_, err := admin.call(cmd.Context(), "set_feed", args[0], args[1])
		return map[string]string{"name": args[0], "feed": args[1]}, fmt.Sprintf("the feed of %s is %s", args[0], args[1]), err
	})
}

func newLogCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "log DB",
		Short: "List commits, with their times, accounts, tables and counts of rows",
		Long: `List the commits that DB made while its feed was on, oldest first, with a line for each table
that they changed. To undo one, restore to a microsecond before its time.`,
		Example: `  varve log shop
  varve log shop --since 2d --table orders --min-rows 1000`,
		Args: cobra.ExactArgs(1),
	}
	flags := cmd.Flags()
	since := flags.String("since", "1h", "`time` to begin at: 2027-01-04T15:35:00Z, or how long ago")
	until := flags.String("until", "", "`time` to end at, likewise")
	table := flags.String("table", "", "leave out the rows of every other `table`")
	least := flags.Int("min-rows", 0, "leave out a table in which a commit changed fewer `rows`")
	limit := flags.Int("limit", 1000, "stop after so many `lines`")
	return adminCommand(cmd, func(admin adminOptions, args []string) (any, string, error) {
		lines, err := admin.call(cmd.Context(), "list_commits", args[0], *since, *until, *table, *least, *limit)
		var text strings.Builder
		w := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
		fmt.Fprint(w, "COMMIT\tTIME\tACCOUNT\tINSERTED\tUPDATED\tDELETED\tTABLE OR STATEMENT")
		for _, l := range lines {
			fmt.Fprintf(w, "\n%s\t%s\t%s\t%s\t%s\t%s\t%s", l["commit"], l["time"], oneLine(l["account"]), l["inserted"], l["updated"], l["deleted"], oneLine(l["table"]+l["statement"]))
		}
		w.Flush()
		if len(lines) >= *limit && err == nil {
			cmd.PrintErrf("There may be more: go on with --since %s\n", lines[len(lines)-1]["time"])
		}
		return append([]map[string]string{}, lines...), text.String(), err
	})
}

// oneLine keeps a tenant's text from steering the terminal.
func oneLine(text string) string {
	return strings.Join(strings.FieldsFunc(text, unicode.IsControl), " ")
}
