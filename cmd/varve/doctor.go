package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/varvedb/varve/internal/engine/wal"
	"github.com/varvedb/varve/internal/tool/doctor"
)

func newDoctorCommand() *cobra.Command {
	cfg := doctor.Config{Pace: wal.DefaultPace}
	cmd := &cobra.Command{
		Use:   "doctor --store URL",
		Short: "Test a store, and predict commit waits and cost on it",
		Long: `Test that a store is fit for Varve: the credentials, atomic create-if-absent, 404s, the
order of listings, this machine's clock, and how long requests take. From those times it predicts
commit waits and the log's cost.

Run it where the node will run, with the node's credentials. It writes and deletes about 14 MiB
under probe/, for less than a cent, and is safe on a store that is in use.`,
		Example: `  varve doctor --store s3://fernleaf/varve
  varve doctor --store s3://fernleaf/varve --pace 25 --json`,
		Args: cobra.NoArgs,
	}
	store := requiredFlag(cmd, "store", storeUsage)
	cmd.Flags().Var((*paceFlag)(&cfg.Pace), "pace", "predict for this many log `requests` a second at most")
	cmd.Flags().DurationVar(&cfg.Timeout, "timeout", 20*time.Second, "how long each test may take")
	asJSON := jsonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if cfg.Bucket, err = openStore(cmd.Context(), *store); err != nil {
			return err
		}
		cfg.OnCheck = func(c doctor.Check) {
			if !*asJSON {
				fmt.Fprintf(cmd.OutOrStdout(), "%-4s  %-13s  %s\n", map[bool]string{true: "ok", false: "FAIL"}[c.Passed], c.Name, c.Detail)
			}
		}
		report, err := doctor.Examine(cmd.Context(), cfg)
		if errors.Is(err, context.Canceled) {
			return err
		}
		if err == nil || *asJSON {
			printResult(cmd, *asJSON, report, describePredictions(report.Predictions, cfg.Pace))
		}
		if err != nil {
			last := report.Checks[len(report.Checks)-1]
			return failure{fmt.Errorf("the store failed the test %q", last.Name), classify(err).status, last.Advice}
		}
		return nil
	}
	return cmd
}

func describePredictions(predictions []doctor.Prediction, pace wal.Pace) string {
	var text strings.Builder
	fmt.Fprintf(&text, "\nThis store is fit for Varve. For one database at a pace of %.0f, expect:\n\n", pace.Max)
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "COMMITS/S\tP50\tP99\tLOG REQUESTS/S\t$/MONTH\t")
	for _, p := range predictions {
		fmt.Fprintf(table, "%s\t%.0f ms\t%.0f ms\t%.1f\t%s\t\n",
			humanize.Commaf(p.CommitsPerSecond), p.P50Millis, p.P99Millis, p.RequestsPerSecond, humanize.Commaf(p.DollarsPerMonth))
	}
	table.Flush()
	return text.String() + "\nThat is the log alone, at S3's prices. Statements add their own time, and checkpoints,\nlarge values, cold reads and storage their own cost. An idle database sends nothing."
}
