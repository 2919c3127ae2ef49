package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/varvedb/varve/internal/txn/hotrows"
)

func newHotRowsCommand() *cobra.Command {
	// Off by default: see the levels in internal/txn/hotrows.
	cmd := &cobra.Command{
		Use:   "hot-rows DB durable|locked|pipelined|default",
		Short: "Choose what a database gives up so that its hot rows take more commits",
		Long: `Transactions are serializable at every level. The levels differ in what one that later fails may have seen.

  durable    Nothing that does not commit. A row that each transaction reads and then changes takes
             one commit for each write to the store, about ten a second. One CALL has no such limit.
  locked     In a row that it has locked for writing, a commit that a crash then undid. The row passes on
             as fast as its lock does, as in MySQL. Act on such a read only once COMMIT has succeeded.
  pipelined  In such a row, also a write that never committed. The row passes on as soon as it is
             written, however far away the clients are. FOR UPDATE stops being a mutex for work
             outside the database, such as sending mail or charging a card.

"default" goes back to the nodes' --hot-rows. A session opts out with SET varve_durable_reads = 1.
It takes effect within seconds, for transactions that begin afterwards.`,
		Example: `  varve hot-rows shop locked
  varve hot-rows shop default`,
		Args: cobra.ExactArgs(2),
	}
	return adminCommand(cmd, func(admin adminOptions, args []string) (any, string, error) {
		_, err := admin.call(cmd.Context(), "set_hot_rows", args[0], args[1])
		text := fmt.Sprintf("the hot rows of %s are %s", args[0], args[1])
		if args[1] == "default" {
			text = fmt.Sprintf("%s follows its node's --hot-rows", args[0])
		}
		return map[string]string{"name": args[0], "hotRows": args[1]}, text, err
	})
}

// levelFlag sets a node's level.
type levelFlag hotrows.Level

func (l *levelFlag) Type() string   { return "level" }
func (l *levelFlag) String() string { return string(*l) }

func (l *levelFlag) Set(text string) error {
	level, err := hotrows.ParseLevel(text)
	*l = levelFlag(level)
	return err
}
