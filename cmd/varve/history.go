package main

import (
	"context"
	"fmt"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"
)

func describeCopy(rows []map[string]string, err error) (any, string, error) {
	if err != nil {
		return nil, "", err
	}
	c := rows[0]
	if c["last_commit"] == "0" {
		return c, c["name"] + " is ready, and empty: nothing had been committed", nil
	}
	return c, fmt.Sprintf("%s is ready, with every commit up to number %s, at %s", c["name"], c["last_commit"], c["last_commit_time"]), nil
}

func newRestoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore DB --to TIME --as NEW",
		Short: "Make a new database of another as it was at a past moment",
		Long: `Make a new database of exactly the transactions that DB had committed at or before TIME,
to the microsecond. DB keeps serving, and the two share their stored pages and images.

TIME is in UTC unless it names an offset. A duration, such as 90s, 10m, 1h30m or 2d, means so long
ago by the node's clock.

DB is the database that had this name at TIME, even if it has since been dropped; an ID from
"varve history" works too. NEW appears only once it is complete. In SQL, LAST_COMMIT_TIME()
gives the time of the session's last commit.`,
		Example: `  varve restore shop --to 2027-01-04T09:30:00Z --as shop_before
  varve restore shop --to '2027-01-04 09:30:00' --as shop_before
  varve restore shop --to 10m --as shop_before
  varve rename shop_before shop --replace`,
		Args: cobra.ExactArgs(1),
	}
	to, as := requiredFlag(cmd, "to", "`time` to go back to: 2027-01-04T15:35:00Z, '2027-01-04 15:35:00' (UTC), or how long ago, as 10m"), requiredFlag(cmd, "as", "`name` of the new database")
	return adminCommand(cmd, func(admin adminOptions, args []string) (any, string, error) {
		defer showProgress(cmd, func(ctx context.Context) string {
			if rows, _ := admin.call(ctx, "restore_progress", args[0], *to, *as); len(rows) > 0 {
				return fmt.Sprintf("replayed %s of about %s commits", rows[0]["done"], rows[0]["total"])
			}
			return ""
		})()
		return describeCopy(admin.call(cmd.Context(), "restore", args[0], *to, *as))
	})
}

func newBranchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "branch DB --as NEW",
		Short: "Make a writable copy of a database as it is now",
		Long: `Make a writable copy of all that DB has committed. It takes a second or two at any size, since
the two share what is stored. The copy can be branched in turn, and outlives its source.`,
		Example: "  varve branch shop --as shop_staging",
		Args:    cobra.ExactArgs(1),
	}
	as := requiredFlag(cmd, "as", "`name` of the new database")
	return adminCommand(cmd, func(admin adminOptions, args []string) (any, string, error) {
		return describeCopy(admin.call(cmd.Context(), "branch", args[0], *as))
	})
}

func newUndropCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "undrop DB",
		Short: "Bring back a dropped database, with its history",
		Long: `Bring back the last database that was dropped under this name, or the one with this ID, as it
was when dropped and with all its history. That is possible until its retention has ended.`,
		Example: `  varve undrop shop
  varve undrop shop --as old_shop`,
		Args: cobra.ExactArgs(1),
	}
	as := cmd.Flags().String("as", "", "another `name` to give it")
	return adminCommand(cmd, func(admin adminOptions, args []string) (any, string, error) {
		rows, err := admin.call(cmd.Context(), "undrop", args[0], *as)
		if err != nil {
			return nil, "", err
		}
		return rows[0], rows[0]["name"] + " is back", nil
	})
}

func newRenameCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "rename DB NEW",
		Short: "Give a database another name",
		Long: `Give a database another name. Its open transactions fail, and can be retried. Grants belong to
names, so they do not move with it.`,
		Example: "  varve rename shop_before shop --replace",
		Args:    cobra.ExactArgs(2),
	}
	replace := cmd.Flags().Bool("replace", false, "drop the database that is called NEW, in the same step")
	return adminCommand(cmd, func(admin adminOptions, args []string) (any, string, error) {
		procedure := "rename_database"
		if *replace {
			procedure = "replace_database"
		}
		_, err := admin.call(cmd.Context(), procedure, args[0], args[1])
		return map[string]string{"name": args[1]}, args[0] + " is now called " + args[1], err
	})
}

func newRetainCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "retain {DB | --default} DURATION",
		Short: "Set how long a database's history is kept",
		Long: `Set how far back a database can be restored, and so how long it is kept after a drop. "default"
goes back to the store's default, which --default sets. Both are kept in the store, so no node's
flag changes them. What a shorter retention lets go cannot be brought back.`,
		Example: `  varve retain shop 30d
  varve retain shop default
  varve retain --default 14d`,
	}
	isDefault := cmd.Flags().Bool("default", false, "set the retention of every database that has none of its own")
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		if *isDefault {
			return cobra.ExactArgs(1)(cmd, args)
		}
		return cobra.ExactArgs(2)(cmd, args)
	}
	return adminCommand(cmd, func(admin adminOptions, args []string) (any, string, error) {
		if len(args) == 1 {
			_, err := admin.call(cmd.Context(), "set_default_retention", args[0])
			return map[string]string{"default_retention": args[0]}, "the default retention is " + args[0], err
		}
		_, err := admin.call(cmd.Context(), "set_retention", args[0], args[1])
		return map[string]string{"name": args[0], "retention": args[1]}, "the retention of " + args[0] + " is " + args[1], err
	})
}

func newHistoryCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "history [DB]",
		Short:   "List the times to which databases, dropped ones too, can be restored",
		Example: "  varve history shop",
		Args:    cobra.MaximumNArgs(1),
	}
	return adminCommand(cmd, func(admin adminOptions, args []string) (any, string, error) {
		rows, err := admin.call(cmd.Context(), "history", strings.Join(args, ""))
		var text strings.Builder
		table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
		fmt.Fprint(table, "NAME\tSTATE\tRETENTION\tEARLIEST\tLATEST\tID")
		for _, r := range rows {
			fmt.Fprintf(table, "\n%s\t%s\t%s\t%s\t%s\t%s", r["name"], r["state"], r["retention"], r["earliest"], r["latest"], r["id"])
		}
		table.Flush()
		return append([]map[string]string{}, rows...), text.String(), err
	})
}
