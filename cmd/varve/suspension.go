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
		Long: `List the accounts that the cluster holds off, or release one.

An account is suspended when two nodes in a row die while running the same unusual statement
of it, or three while running any. Its statements then fail with error 50020, for a day or until it
is released. Read the end of those nodes' logs first: once released, it can end two more.`,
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
			lines = append(lines, fmt.Sprintf("%s, since %s: %s died, the last while running: %s", hold["account"], hold["since"], hold["nodes"], hold["statement"]))
		}
		return holds, strings.Join(lines, "\n"), err
	})
}
