// Command varve is a MySQL-compatible database whose only durable home is an
// object store, together with the tools that run and test it.
package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/cluster/suspension"
)

// crashReporter is the command line of the child process of a cluster's node. Only main sets it, as a test's binary cannot be one.
var crashReporter []string

func main() {
	const reporterArg = "crash-reporter"
	if len(os.Args) == 2 && os.Args[1] == reporterArg {
		suspension.Report()
		return
	}
	self, _ := os.Executable() // a node that cannot start its reporter logs that
	crashReporter = []string{self, reporterArg}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal ends the process at once
	os.Exit(run(ctx, newRootCommand()))
}

// run returns the exit status.
func run(ctx context.Context, root *cobra.Command) int {
	began := false // until then, any error is in the command line
	for _, cmd := range root.Commands() {
		if work := cmd.RunE; work != nil {
			cmd.RunE = func(cmd *cobra.Command, args []string) error {
				began = true
				return work(cmd, args)
			}
		}
	}
	cmd, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	f := classify(err)
	if !began {
		f = failure{error: err, status: exitUsage}
	}
	root.PrintErrln("varve:", strings.TrimSpace(f.Error()))
	if !began && cmd != root {
		root.PrintErrln("Usage:", cmd.UseLine())
	}
	if f.status == exitUsage {
		f.advice = cmp.Or(f.advice, fmt.Sprintf("See \"%s --help\".", cmd.CommandPath()))
	}
	if f.advice != "" {
		root.PrintErrln(f.advice)
	}
	return f.status
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "varve",
		Short: "A MySQL-compatible database that lives in an object store",
		Long: `Varve is a MySQL-compatible database whose only durable home is an object store.

Every flag can also be set in the environment: --cache-dir is VARVE_CACHE_DIR. Commands that ask a
node log in as root, with the password in VARVE_ROOT_PASSWORD, or as --user, with VARVE_PASSWORD.`,
		Example: `  varve dev                                  # try it on this machine
  varve doctor --store s3://fernleaf/varve   # is this bucket fit for it?
  varve serve --store s3://fernleaf/varve --cache-dir /var/cache/varve
  varve restore shop --to 2027-01-04T09:30:00Z --as shop_before`,
		Version:       version.String(),
		SilenceUsage:  true,
		SilenceErrors: true,
		PersistentPreRunE: func(cmd *cobra.Command, _ []string) error {
			return setFlagsFromEnvironment(cmd.Flags())
		},
	}
	cobra.EnableCommandSorting = false
	group := func(title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
		for _, cmd := range commands {
			cmd.GroupID = title
			root.AddCommand(cmd)
		}
	}
	group("Run", newServeCommand())
	group("Operate", newStatusCommand(), newTopCommand(), newMoveCommand(), newDrainCommand(), newRemoveNodeCommand(),
		newSuspensionsCommand(), newImportCommand(), newCutoverCommand(), newFeedCommand(), newPaceCommand(), newLogStoresCommand(), newHotRowsCommand(), newReplicasCommand(), newUpgradeCommand())
	group("Go back in time", newHistoryCommand(), newLogCommand(), newRestoreCommand(), newBranchCommand(), newUndropCommand(), newRenameCommand(), newRetainCommand())
	group("Survive the loss of the store", newBackupCommand(), newRecoverCommand(), newAdoptCommand())
	group("Examine a store, with no node", newDoctorCommand(), newCheckCommand(), newInspectCommand())
	group("Try, test and measure", labCommands()...)
	root.AddCommand(newVersionCommand(), newExitCodesTopic())
	return root
}

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use: "version", Short: "Print the version, and which stores this build can serve", Example: "  varve version", Args: cobra.NoArgs,
		Run: func(cmd *cobra.Command, _ []string) {
			fmt.Fprintln(cmd.OutOrStdout(), "varve version", version.String())
			fmt.Fprintln(cmd.OutOrStdout(), "serves stores at", version.Supported)
		},
	}
}

// setFlagsFromEnvironment fills each flag that was not on the command line from
// its VARVE_ variable.
func setFlagsFromEnvironment(flags *pflag.FlagSet) (err error) {
	flags.VisitAll(func(f *pflag.Flag) {
		name := "VARVE_" + strings.ToUpper(strings.ReplaceAll(f.Name, "-", "_"))
		if value, ok := os.LookupEnv(name); ok && !f.Changed && err == nil {
			if err = flags.Set(f.Name, value); err != nil {
				err = fmt.Errorf("%s: %w", name, err)
			}
		}
	})
	return err
}
