//go:build !release

package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/varvedb/varve/internal/lab/etcd"
)

func newEtcdCommand() *cobra.Command {
	var listen, dir string
	cmd := &cobra.Command{
		Use:     "etcd --dir DIR",
		Short:   "Run a single etcd server, for development and tests",
		Example: `  varve etcd --listen 127.0.0.1:2379 --dir /tmp/etcd`,
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			server, err := etcd.Start(cmd.Context(), listen, dir)
			if err != nil {
				return err
			}
			defer server.Close()
			fmt.Fprintln(cmd.OutOrStdout(), "etcd: listening on", server.URL)
			<-cmd.Context().Done()
			return nil
		},
	}
	cmd.Flags().StringVar(&listen, "listen", "127.0.0.1:2379", "`address` for nodes; port 0 picks a free one")
	cmd.Flags().StringVar(&dir, "dir", "", "`directory` of its data, which may be lost (required)")
	cmd.MarkFlagRequired("dir")
	return cmd
}
