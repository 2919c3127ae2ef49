package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/cluster/address"
	"github.com/varvedb/varve/internal/engine/backup"
	"github.com/varvedb/varve/internal/engine/cache"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/objstore/logstore"
	"github.com/varvedb/varve/internal/objstore/stores"
	"github.com/varvedb/varve/internal/tool/check"
	"github.com/varvedb/varve/internal/tool/inspect"
)

// readStore runs work on a store, as a node that will claim nothing.
func readStore(ctx context.Context, url string, work func(context.Context, *db.Env) error) error {
	bucket, err := reachStore(ctx, url)
	if err != nil {
		return err
	}
	pages, err := cache.New(cache.Config{MemoryBytes: 1 << 30})
	if err != nil {
		return err
	}
	defer pages.Close()
	itsBackups := func(context.Context, string) (objstore.Bucket, error) { return bucket, nil }
	store := objstore.NewClient(bucket, objstore.Config{})
	logStores := logstore.NewPool(logstore.Config{
		Open: stores.Open, Adoption: func(ctx context.Context) (string, error) { return address.SeenAdoption(ctx, store) },
	})
	defer logStores.Close()
	env := db.NewEnv(db.EnvConfig{Store: store, Cache: pages, OpenStore: itsBackups, LogStores: logStores})
	defer env.Close(ctx)
	return env.Store.WhileAnswering(ctx, func(ctx context.Context) error { return work(ctx, env) })
}

func newCheckCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "check DB --store URL",
		Short: "Verify a database and its history, from the store alone",
		Long: `Verify a database and its history. It needs no node and changes nothing, so it is safe beside a
live one. DB is a name or an ID. The store may also be one that has its backup.

It reads every object that the database, a restore or a branch of it could need, and verifies
checksums, the order of the trees, the ledger's accounts, indexes against rows, and that the log
covers the whole window. If anything is damaged it names it, and exits with status 1.

Terabytes take hours. Check a branch, which holds still, and give --resume: after an interruption
the same command goes on from where it was.`,
		Example: `  varve check shop --store s3://fernleaf/varve
  varve check shop_copy --store s3://fernleaf/varve --resume shop.progress`,
		Args: cobra.ExactArgs(1),
	}
	store := requiredFlag(cmd, "store", storeUsage)
	// Gain: it also checks the trees of the older checkpoints, from which a restore starts. Neither the gain nor the
	// extra time was measured.
	// Off because it walks a tree for each kept checkpoint, one after another.
	// Turn it on before relying on old history, or after finding corruption.
	// Journal: none on the default; see docs/history.md. journal/bugs/overtaken-deep-check-took-minutes-to-say-so.md has
	// a bug of it.
	deep := cmd.Flags().Bool("deep", false, "walk the trees of every kept checkpoint, not only the newest")
	// Gain: an interrupted check keeps its finished work. The time saved was not measured; on an earlier build and an
	// overloaded machine, a check of 5 GB ran at 240-260 MB/s.
	// Off because it needs a file, and sees the rows as of the first run's manifest, without the last seconds of
	// commits.
	// Turn it on for a check that takes hours, on a branch, which holds still.
	// Journal: journal/checking.md.
	resume := cmd.Flags().String("resume", "", "`file` in which to record progress, and from which to go on if it exists")
	asJSON := jsonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return readStore(cmd.Context(), *store, func(ctx context.Context, env *db.Env) error {
			backups, err := env.Stores.At(ctx, *store)
			if err != nil {
				return err
			}
			stop := showProgress(cmd, func(context.Context) string {
				return fmt.Sprintf("read %s so far", humanize.IBytes(uint64(env.Store.Stats().BytesRead+backups.Backups.Stats().BytesRead)))
			})
			report, err := checkNamed(ctx, env, backups, args[0], *deep, *resume)
			stop()
			if err == nil {
				err = printResult(cmd, *asJSON, report, describeCheck(report))
			}
			if err == nil && len(report.Problems) > 0 {
				err = fmt.Errorf("%s is damaged", args[0])
			}
			return err
		})
	}
	return cmd
}

// checkNamed checks a database or, if the store has none of that name, its backup.
func checkNamed(ctx context.Context, env *db.Env, store *backup.Store, name string, deep bool, resume string) (check.Report, error) {
	id, err := check.Find(ctx, env, name)
	switch {
	case err == nil && resume != "":
		return check.Resume(ctx, env, id, deep, resume)
	case err == nil:
		return check.Run(ctx, env, id, deep)
	case base.IsCorruption(err):
		return check.Report{}, err
	}
	switch found, failure := store.Find(ctx, name, backup.End, backup.Glance); {
	case found.Manifest == nil:
		return check.Report{}, cmp.Or(failure, err)
	case resume != "":
		return check.Report{}, usageError("the check of a backup cannot be resumed")
	default:
		return check.RunBackup(ctx, env, store, found.Manifest, deep)
	}
}

func describeCheck(r check.Report) string {
	var text strings.Builder
	fmt.Fprintf(&text, "database %v, manifest %d, up to commit %d at %v\n", r.DB, r.Manifest, r.Last.Seq, r.Last.Time)
	fmt.Fprintf(&text, "%d tables, %d rows, %d index entries; %d checkpoints kept, %d pins\n", r.Tables, r.Rows, r.Entries, r.Checkpoints, r.Pins)
	if r.Periods != nil {
		fmt.Fprintf(&text, "it is a backup, and holds %v\n", r.Periods)
	}
	if r.ResumedParts > 0 {
		fmt.Fprintf(&text, "%d parts of the work had been done by earlier runs\n", r.ResumedParts)
	}
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	usage := func(what string, u check.Usage) {
		fmt.Fprintf(table, "  %s\t%s\t%d objects\n", what, humanize.IBytes(uint64(u.Bytes)), u.Objects)
	}
	usage("live", r.Live)
	usage("history", r.History)
	usage("garbage", r.Garbage)
	usage("fences", r.Fences)
	usage("mirrors", r.Mirrors)
	usage("ancestors'", r.Shared)
	table.Flush()
	for _, name := range r.Unportable {
		fmt.Fprintf(&text, "table %s keeps answers of another release, so this build will refuse it until it is rebuilt\n", name)
	}
	for _, name := range r.Outdated {
		fmt.Fprintf(&text, "table %s has an index on text in an older format, which is slow and may hold duplicates until \"varve upgrade\" rebuilds it\n", name)
	}
	for _, violation := range r.Violations {
		fmt.Fprintln(&text, violation)
	}
	if len(r.Problems) == 0 {
		return text.String() + "no corruption found"
	}
	return text.String() + strings.Join(r.Problems, "\n")
}

func newInspectCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "inspect OBJECT",
		Short: "Print a manifest, segment, archive or pack",
		Long: `Print a stored object for a person to read, after verifying its checksum. OBJECT is a name within
the store, as "varve check" prints them; or a database, for its newest manifest; or, without
--store, a local file. docs/format.md describes the formats.`,
		Example: `  varve inspect shop --store s3://fernleaf/varve
  varve inspect 8c1f.../archive/00000001-000000000007 --store s3://fernleaf/varve --contents`,
		Args: cobra.ExactArgs(1),
	}
	store := cmd.Flags().String("store", "", storeUsage)
	contents := cmd.Flags().Bool("contents", false, "also print each write of a log, and each entry of a page")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *store == "" {
			object, err := os.ReadFile(args[0])
			if errors.Is(err, os.ErrNotExist) {
				return fmt.Errorf("%w; for an object in a store, give --store", err)
			} else if err != nil {
				return err
			}
			return inspect.Print(cmd.OutOrStdout(), object, *contents)
		}
		return readStore(cmd.Context(), *store, func(ctx context.Context, env *db.Env) error {
			object, err := fetchObject(ctx, env, args[0])
			if err != nil {
				return err
			}
			return inspect.Print(cmd.OutOrStdout(), object, *contents)
		})
	}
	return cmd
}

func fetchObject(ctx context.Context, env *db.Env, name string) ([]byte, error) {
	if !strings.Contains(name, "/") {
		id, err := check.Find(ctx, env, name)
		if err != nil {
			return nil, err
		}
		m, err := manifest.Newest(ctx, env.Store, id)
		if err != nil {
			return nil, err
		}
		name = layout.Manifest(id, m.Number)
	}
	return env.Store.Peek(ctx, name, objstore.Range{}, nil)
}
