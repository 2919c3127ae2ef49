package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/varvedb/varve/internal/engine/wal"
	"github.com/varvedb/varve/internal/objstore/logstore"
	"github.com/varvedb/varve/internal/objstore/stores"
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

With --log-stores it tests those too, also for stale reads and for rules that expire objects, and
predicts the same for a quick log.

Run it where the node will run, with the node's credentials. It writes and deletes about 14 MiB
under probe/, for less than a cent, and is safe on a store that is in use.`,
		Example: `  varve doctor --store s3://fernleaf/varve
  varve doctor --store s3://fernleaf/varve --pace 25 --json
  varve doctor --store s3://fernleaf/varve --log-stores s3://log--use1-az4--x-s3,s3://log--use1-az5--x-s3,s3://log--use1-az6--x-s3`,
		Args: cobra.NoArgs,
	}
	store := requiredFlag(cmd, "store", storeUsage)
	cmd.Flags().Var((*logStoresFlag)(&cfg.LogStores), "log-stores", "log stores to test as well")
	cmd.Flags().Var((*paceFlag)(&cfg.Pace), "pace", "predict for this many log `requests` a second at most")
	cmd.Flags().DurationVar(&cfg.Timeout, "timeout", 20*time.Second, "how long each test may take")
	asJSON := jsonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if cfg.Bucket, err = openStore(cmd.Context(), *store); err != nil {
			return err
		}
		if err := stores.CheckAllShareable(cfg.LogStores); err != nil {
			return usageError("--log-stores: %w", err)
		}
		cfg.Pool = logstore.NewPool(logstore.Config{Open: stores.Open})
		defer cfg.Pool.Close()
		cfg.OnCheck = func(doctor.Check) {}
		if !*asJSON {
			cfg.OnCheck = checkPrinter(cmd.OutOrStdout())
		}
		report, err := doctor.Examine(cmd.Context(), cfg)
		if errors.Is(err, context.Canceled) {
			return err
		}
		if err == nil || *asJSON {
			printResult(cmd, *asJSON, report, describePredictions(report, cfg.Pace))
		}
		if err != nil {
			last := report.Checks[len(report.Checks)-1]
			subject := "the store"
			if last.LogStore != "" {
				subject = "log store " + last.LogStore
			}
			return failure{fmt.Errorf("%s failed the test %q", subject, last.Name), classify(err).status, last.Advice}
		}
		return nil
	}
	return cmd
}

// checkPrinter prints each check, under the URL of its log store if it has one.
func checkPrinter(out io.Writer) func(doctor.Check) {
	heading := ""
	return func(c doctor.Check) {
		if c.LogStore != heading {
			heading = c.LogStore
			fmt.Fprintf(out, "\nLog store %s\n", heading)
		}
		fmt.Fprintf(out, "%-4s  %-13s  %s\n", map[bool]string{true: "ok", false: "FAIL"}[c.Passed], c.Name, c.Detail)
		if c.Passed && c.Advice != "" {
			fmt.Fprintf(out, "%21s%s\n", "", c.Advice)
		}
	}
}

func describePredictions(report doctor.Report, pace wal.Pace) string {
	var text strings.Builder
	fmt.Fprintf(&text, "\nThis store is fit for Varve. For one database at a pace of %.0f, expect:\n\n", pace.Max)
	writePredictions(&text, report.Predictions)
	if len(report.QuickPredictions) > 0 {
		text.WriteString("\nThe log stores are fit too. With them, at the prices of S3 Express One Zone, expect:\n\n")
		writePredictions(&text, report.QuickPredictions)
	}
	return text.String() + "\nThat is the log alone, at S3's prices. Statements add their own time, and checkpoints,\nlarge values, cold reads and storage their own cost. An idle database sends nothing."
}

func writePredictions(out io.Writer, predictions []doctor.Prediction) {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "COMMITS/S\tP50\tP99\tLOG REQUESTS/S\t$/MONTH\t")
	for _, p := range predictions {
		fmt.Fprintf(table, "%s\t%.0f ms\t%.0f ms\t%.1f\t%s\t\n",
			humanize.Commaf(p.CommitsPerSecond), p.P50Millis, p.P99Millis, p.RequestsPerSecond, humanize.Commaf(p.DollarsPerMonth))
	}
	table.Flush()
}
