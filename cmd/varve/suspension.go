package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"
)

func newSuspensionsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "suspensions [--release ACCOUNT]",
		Short: "List or release the accounts whose statements keep ending nodes",
		Long: `List the suspensions in force, or release an account.

When nodes die one after another while running the same unusual statement, statements of that
shape from that account fail with error 50020. If the statement differs each time, all of the
account's do. A suspension lasts from 30 seconds to a day, depending on the number of deaths
and on how the nodes died. Read the end of those nodes' logs before you release an account.`,
		Example: `  varve suspensions
  varve suspensions --release fern`,
		Args: cobra.NoArgs,
	}
	release := cmd.Flags().String("release", "", "`account` to release, as USER or USER@HOST")
	return adminCommand(cmd, func(admin adminOptions, _ []string) (any, string, error) {
		if *release != "" {
			_, err := admin.call(cmd.Context(), "unsuspend", *release)
			return map[string]string{"released": *release}, *release + " is released", err
		}
		holds, err := admin.call(cmd.Context(), "suspensions")
		if len(holds) == 0 {
			return []string{}, "no account is suspended", err
		}
		var lines []string
		for _, hold := range holds {
			lines = append(lines, fmt.Sprintf("%s: the %s is suspended until %s; %s died, the last while running: %s",
				hold["account"], hold["scope"], hold["until"], hold["nodes"], hold["statement"]))
		}
		return holds, strings.Join(lines, "\n"), err
	})
}
