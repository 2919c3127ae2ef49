package main

import (
	"errors"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/varvedb/varve/internal/engine/wal"
	"github.com/varvedb/varve/internal/tenant/lifecycle"
)

func newPaceCommand() *cobra.Command {
	// For what a higher pace gains and costs, see --pace in serve.go.
	cmd := &cobra.Command{
		Use:   "pace DB REQUESTS",
		Short: "Trade a database's commit waits against its bill",
		Long: `Set the most requests a second that a database's log may send, from 2 to 1000. "default" goes back
to the nodes' --pace. It takes effect within seconds, and does not limit the rate of commits.

The first 100 are spent in proportion to the load. Any above that are spent whenever they shorten
a commit's wait, however light the load. A log with no commits sends nothing. It may exceed the limit
for a short while, out of what it has left unspent in the last hour. At S3's prices each
request a second is $13 a month. "varve doctor --pace N" predicts the waits.`,
		Example: `  varve pace shop 25
  varve pace shop default`,
		Args: cobra.ExactArgs(2),
	}
	return adminCommand(cmd, func(admin adminOptions, args []string) (any, string, error) {
		_, err := admin.call(cmd.Context(), "set_pace", args[0], args[1])
		text := fmt.Sprintf("the log of %s sends at most %s requests a second", args[0], args[1])
		if args[1] == "default" {
			text = fmt.Sprintf("the log of %s follows its node's --pace", args[0])
		}
		return map[string]string{"name": args[0], "pace": args[1]}, text, err
	})
}

// paceFlag sets the limit of a pace.
type paceFlag wal.Pace

func (p *paceFlag) Type() string   { return "requests" }
func (p *paceFlag) String() string { return fmt.Sprint(p.Max) }

func (p *paceFlag) Set(text string) error {
	n, err := strconv.Atoi(text)
	if err != nil {
		return errors.New("want a whole number, such as 25")
	}
	*p = paceFlag(wal.DefaultPace.WithLimit(float64(n)))
	return lifecycle.CheckPace(n)
}
