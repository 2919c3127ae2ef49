package main

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"maps"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/varvedb/varve/internal/tool/movein"
)

// moveOptions are those of varve import --from.
type moveOptions struct {
	movein.Config
	dryRun bool
}

func (o *moveOptions) addFlags(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&o.From, "from", "", "copy a running server's database: mysql://USER@HOST:PORT/DATABASE, a `URL` whose password is $"+movein.PasswordVariable)
	// Gain: the source takes writes until a cutover of seconds, and not only until the copy begins.
	// Off because the command then does not end, and the source needs a binary log of rows.
	// Turn it on to move a database that is in use.
	// Journal: journal/moving-in.md.
	flags.BoolVar(&o.Follow, "follow", false, "with --from, go on to apply the source's binary log, until varve cutover")
	flags.BoolVar(&o.dryRun, "dry-run", false, "import nothing, but list all that would be refused, and with --from what the source lacks")
}

// runMove does some work of a movein.Move, and shows its progress.
func runMove(cmd *cobra.Command, admin adminOptions, cfg movein.Config, work func(*movein.Move) error) (movein.Progress, time.Duration, error) {
	cfg.Password = os.Getenv(movein.PasswordVariable)
	cfg.Retrying = func(err error) { cmd.PrintErrln("resuming after:", oneLine(err.Error())) }
	cfg.Connect = func(settings map[string]string) (*sql.DB, error) {
		maps.Copy(settings, stockSettings)
		return admin.connect(settings)
	}
	pool, err := admin.loggedIn(cmd.Context())
	if err != nil {
		return movein.Progress{}, 0, err
	}
	pool.Close()
	m, began := movein.New(cfg), time.Now()
	defer m.Close()
	defer showProgress(cmd, func(context.Context) string { return describeMove(m.Progress(), time.Since(began)) })()
	err = work(m)
	return m.Progress(), time.Since(began).Round(100 * time.Millisecond), adviseOnMove(cfg.Database, err)
}

func (o *moveOptions) run(cmd *cobra.Command, admin adminOptions) (any, string, error) {
	if o.dryRun {
		return o.runDry(cmd, admin)
	}
	p, took, err := runMove(cmd, admin, o.Config, func(m *movein.Move) error { return m.Import(cmd.Context()) })
	result := map[string]any{"database": o.Database, "rows": p.CopiedRows, "bytes": p.CopiedBytes, "seconds": took.Seconds()}
	if o.Follow {
		return result, o.Database + " has been cut over", err
	}
	return result, fmt.Sprintf("imported %d rows into %s in %v", p.CopiedRows, o.Database, took), err
}

func (o *moveOptions) runDry(cmd *cobra.Command, admin adminOptions) (any, string, error) {
	problems := []string{}
	_, _, err := runMove(cmd, admin, o.Config, func(m *movein.Move) error {
		found, err := m.DryRun(cmd.Context())
		for _, problem := range found {
			problems = append(problems, oneLine(problem))
		}
		return err
	})
	result := map[string]any{"database": o.Database, "problems": problems}
	if err != nil || len(problems) == 0 {
		return result, "the source can be imported and followed", err
	}
	asJSON, _ := cmd.Flags().GetBool("json")
	err = printResult(cmd, asJSON, result, strings.Join(problems, "\n"))
	return nil, "", errors.Join(err, errors.New("the source cannot be imported as it is"))
}

func describeMove(p movein.Progress, took time.Duration) string {
	if p.Position.File == "" {
		return fmt.Sprintf("%s copied %d rows, at %.0f MB/s", progressBar(p.CopiedRows, p.EstimatedRows), p.CopiedRows, float64(p.CopiedBytes)/1e6/took.Seconds())
	} else if p.AsOf.IsZero() {
		return fmt.Sprintf("at %v", p.Position)
	}
	state := fmt.Sprintf("compared %d rows, and %d of %d tables", p.ComparedRows, p.ComparedTables, p.Tables)
	if p.Obstacle != nil {
		state = "NOT READY: " + oneLine(p.Obstacle.Error())
	} else if p.Ready {
		state = "ready for varve cutover"
	} else if p.Tables == 0 {
		state = "nothing compared yet"
	}
	return fmt.Sprintf("at %v, lag %.1fs, %s", p.Position, max(0, time.Since(p.AsOf).Seconds()), state)
}

func adviseOnMove(database string, err error) error {
	_, stopped := errors.AsType[*movein.Stopped](err)
	_, differs := errors.AsType[movein.Differences](err)
	_, ofSource := errors.AsType[movein.SourceError](err)
	switch status := classify(err).status; {
	case errors.Is(err, movein.ErrBadURL):
		return usageError("--from: %w", err)
	case errors.Is(err, movein.ErrSourceWritable):
		return failure{err, exitFailed, "Stop its writes first: SET GLOBAL super_read_only = ON, or in MariaDB read_only."}
	case errors.Is(err, movein.ErrMayOpen):
		return failure{err, exitFailed, "Keep the source read-only, and run the same command again."}
	case errors.Is(err, movein.ErrWrittenSince):
		return failure{err, exitFailed, database + " lacks those writes. Repeat them in Varve, or import the source anew under another name."}
	case stopped:
		return failure{err, exitFailed, fmt.Sprintf("Nothing has been skipped, and the same command tries again from there. If the log itself is at fault, DROP DATABASE %s in Varve, and import it anew.", database)}
	case differs:
		return failure{err, exitFailed, database + " has not been opened. Let the source take writes again, and find out why."}
	case status == exitInterrupted:
		return advise(err, "The same command resumes it. A first copy that was not complete begins again.")
	case ofSource && status == exitDenied:
		return failure{err, status, "Set " + movein.PasswordVariable + " to the password of the source's account, and check its grants."}
	case ofSource:
		return failure{err, status, ""}
	}
	return err
}

func newCutoverCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "cutover DB",
		Short: "End an import from a running server, and open the database for writes",
		Long: `Once the source of "varve import DB --from URL --follow" is read-only, apply the rest of its log,
compare all its definitions and rows with the source's, and open DB for writes. From then
on no importer can write to it. The source's password is $` + movein.PasswordVariable + `.

If the source takes writes, or anything differs, DB stays closed and the import goes on. If DB's
feed is on, this prints the GTIDs from which the old server can follow it. It is safe to repeat.`,
		Example: `  varve cutover shop
  varve cutover shop --compare-all=false`,
		Args: cobra.ExactArgs(1),
	}
	// Gain when it is turned off: writes stop for seconds, and not for as long as it takes to read both copies.
	// On because the source can change rows without logging that, after they were compared.
	// Turn it off for a large database, if nobody can have written under sql_log_bin = 0 since the import began.
	// Journal: journal/moving-in.md.
	compareAll := cmd.Flags().Bool("compare-all", true, "compare every row; if false, only those that the log has changed, which misses writes that were not logged")
	return adminCommand(cmd, func(admin adminOptions, args []string) (any, string, error) {
		var gtids string
		p, took, err := runMove(cmd, admin, movein.Config{Database: args[0], Quick: !*compareAll}, func(m *movein.Move) (err error) {
			gtids, err = m.Cutover(cmd.Context())
			return err
		})
		text := fmt.Sprintf("%s is open for writes, after %v and %d rows compared", args[0], took, p.ComparedRows)
		if !p.Opening {
			text = args[0] + " is open for writes, since an earlier cutover"
			if p.Obstacle != nil {
				text += "; the source could not be checked for later writes: " + oneLine(p.Obstacle.Error())
			}
		}
		if gtids != "" {
			text += "\nits feed has every later write after the GTIDs " + gtids
		}
		return map[string]any{"database": args[0], "compared_rows": p.ComparedRows, "seconds": took.Seconds(), "gtids": gtids}, text, err
	})
}
