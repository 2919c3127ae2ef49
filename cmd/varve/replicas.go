package main

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
)

func newReplicasCommand() *cobra.Command {
	// Gain: see ReadFromVariable in internal/sql/variable/define.go.
	// Off because each replica takes a copy of the cache, and replays every commit.
	// Turn it on when a database's reads slow its commits, or are too many for one node.
	// Journal: journal/replicas.md.
	cmd := &cobra.Command{
		Use:   "replicas DB [N]",
		Short: "Keep N other nodes that answer a database's reads, or list them",
		Long: `A read on a replica sees every commit that was acknowledged before it began, as one on the owner does.

A session sends its autocommit queries and READ ONLY transactions there after
SET varve_read_from = 'replica'. To make that an account's default:

  ALTER USER reports ATTRIBUTE '{"varve_read_from": "replica"}'

Replicas go in other zones where they can, and start within seconds. A cluster with too few nodes has fewer.`,
		Example: `  varve replicas shop 2
  varve replicas shop
  varve replicas shop 0`,
		Args: cobra.RangeArgs(1, 2),
	}
	return adminCommand(cmd, func(admin adminOptions, args []string) (any, string, error) {
		if len(args) == 2 {
			_, err := admin.call(cmd.Context(), "set_replicas", args[0], args[1])
			count, _ := strconv.Atoi(args[1])
			return map[string]any{"name": args[0], "replicas": count}, fmt.Sprintf("the number of replicas of %s is %d", args[0], count), err
		}
		nodes, err := admin.call(cmd.Context(), "replicas", args[0])
		lines := []string{fmt.Sprintf("replicas of %s: %d", args[0], len(nodes))}
		for _, n := range nodes {
			lines = append(lines, strings.TrimSpace(n["node"]+"  "+n["mysql"]+"  "+n["zone"]))
		}
		return map[string]any{"name": args[0], "nodes": append([]map[string]string{}, nodes...)}, strings.Join(lines, "\n"), err
	})
}
