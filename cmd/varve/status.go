package main

import (
	"github.com/spf13/cobra"

	"github.com/varvedb/varve/internal/server/status"
)

func newStatusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show nodes, databases and their owners, commit waits and cost",
		Long: `Show the nodes, the databases with their owners, and anything that needs attention. A node's --http
address shows the same in a browser, with plots.

Commits and waits are over the last 10 seconds, and cost is over the last minute. A wait is what a
commit spent on locks, uploads, backpressure and the log. A closed database opens when next used.`,
		Example: `  varve status --server 10.0.0.7:3306
  varve status --json | jq -r '.warnings[]'
  watch varve status`,
		Args: cobra.NoArgs,
	}
	return adminCommand(cmd, func(admin adminOptions, _ []string) (any, string, error) {
		var s status.Status
		err := admin.callForJSON(cmd.Context(), &s, "status")
		return s, s.String(), err
	})
}
