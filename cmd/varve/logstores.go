package main

import (
	"strings"

	"github.com/spf13/cobra"

	"github.com/varvedb/varve/internal/server"
	"github.com/varvedb/varve/internal/server/status"
)

func newLogStoresCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "log-stores [URL,URL,URL | none]",
		Short: "Show, take on, replace or give up the stores of a quick log",
		Long: `With no argument, show the cluster's log stores. With a list, use those from now on: three in three
zones, or one that spans zones. New ones are tested first. To replace one, give the list with that
one changed. "none" puts the log back in the main store.

Commits go on meanwhile. Keep a store that you have replaced or given up until this command no
longer shows it. See docs/quick-log.md.`,
		Example: `  varve log-stores
  varve log-stores s3://log--use1-az4--x-s3,s3://log--use1-az5--x-s3,s3://log--use1-az6--x-s3
  varve log-stores none`,
		Args: cobra.MaximumNArgs(1),
	}
	return adminCommand(cmd, func(admin adminOptions, args []string) (any, string, error) {
		if len(args) == 1 {
			if _, err := admin.call(cmd.Context(), "set_log_stores", args[0]); err != nil {
				return nil, "", err
			}
		}
		var stores status.LogStores
		err := admin.callForJSON(cmd.Context(), &stores, "log_stores")
		return stores, stores.String(), err
	})
}

// logStoresFlag is a list of URLs with commas between them.
type logStoresFlag []string

func (l *logStoresFlag) Type() string   { return "URLs" }
func (l *logStoresFlag) String() string { return strings.Join(*l, ",") }

func (l *logStoresFlag) Set(text string) error {
	*l = nil
	if strings.TrimSpace(text) != "" {
		*l = server.SplitLogStores(text)
	}
	return nil
}
