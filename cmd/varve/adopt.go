package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/cluster/address"
	"github.com/varvedb/varve/internal/cluster/takeover"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/sharedlog"
	"github.com/varvedb/varve/internal/objstore"
)

func newAdoptCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "adopt --store URL",
		Short: "Let nodes serve a store at a new address",
		Long: `Let nodes serve a store that has been moved or copied to this URL and endpoint.

A store records where it is served. Nodes refuse it anywhere else, since commits that went into a
copy would be missing from the original. This command records the new address in place of the old
ones. Run it with the nodes' --store and endpoint.

The copy must be whole, and made while every node was stopped. Otherwise use "varve recover".
Nothing stops nodes that still use the original, and a cluster needs a new --etcd-prefix.

A store with a quick log that has not ended is refused, since its node may only be paused or cut
off. That node would go on acknowledging commits, which would be lost. Give --no-node-remains once
you are sure that this is a copy, or that every process which served it has ended.

Run it too after putting an older copy back at the same address. A reader of a feed goes on if
the copy has every commit that it has read, and otherwise gets error 1236.`,
		Example: `  varve adopt --store s3://fernleaf-2/varve
  varve adopt --also --store 's3://fernleaf/varve?endpoint=https://zone-b.example'`,
		Args: cobra.NoArgs,
	}
	url := requiredFlag(cmd, "store", storeUsage)
	also := cmd.Flags().Bool("also", false, "keep the old addresses, since this is only another way to the same store")
	noNodeRemains := cmd.Flags().Bool("no-node-remains", false, "adopt a store whose nodes were not stopped cleanly; commits are lost if one of them still has this very store")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		ctx := cmd.Context()
		bucket, err := reachStore(ctx, *url)
		if err != nil {
			return err
		}
		store := objstore.NewClient(bucket, objstore.Config{})
		manifests, err := store.List(ctx, layout.ManifestPrefix(base.SystemDatabase), "", 1)
		if err != nil {
			return err
		} else if len(manifests) == 0 {
			return usageError("--store holds nothing that a node has served; a new store needs no adopting")
		}
		if !*also {
			if err := refuseIfServed(ctx, store); err != nil {
				return err
			}
		}
		if !*also && !*noNodeRemains {
			if err := refuseOpenQuickLogs(ctx, store); err != nil {
				return err
			}
		}
		own, replaced, err := address.Adopt(ctx, bucket, *also)
		if err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "Nodes may now serve this store at %s\n", strings.TrimSpace(own))
		for _, old := range replaced {
			fmt.Fprintf(cmd.OutOrStdout(), "It is no longer at %s\n", strings.TrimSpace(old))
		}
		return nil
	}
	return cmd
}

// refuseIfServed keeps a store from being taken for a copy of itself. Later nodes would end the running ones' quick logs without sealing them.
func refuseIfServed(ctx context.Context, store *objstore.Client) error {
	host, err := takeover.ServedAt(ctx, store)
	if host != "" {
		return usageError("a node is serving this very store, at %s: stop every node first, or give --also if this is only another way to it", host)
	} else if base.IsCorruption(err) { // then no node can have started
		return nil
	}
	return err
}

// refuseOpenQuickLogs covers the node that refuseIfServed cannot hear. Nothing tells a paused node from a dead one, so the operator must.
func refuseOpenQuickLogs(ctx context.Context, store *objstore.Client) error {
	open, err := sharedlog.Collector{Store: store}.Stranded(ctx, nil)
	if len(open) > 0 {
		return usageError("this store has a quick log that has not ended, and its node may only be paused or cut off: stop every node cleanly first, " +
			"or give --no-node-remains if this is a copy or all of them have ended")
	}
	return err
}
