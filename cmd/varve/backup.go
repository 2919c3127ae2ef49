package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/objstore/stores"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// A backup that follows begins a round this often, or half as often while it finds nothing new.
const roundEvery = 5 * time.Second

// backupRun is one run of varve backup.
type backupRun struct {
	cmd        *cobra.Command
	admin      anyNode
	to, retain string
	follow     bool
	worked     atomic.Bool            // some call has, so the command line is right
	mark       atomic.Pointer[string] // the first that a node has seen: see backup.Store.Mark
	scattered  atomic.Bool            // some node has seen another

	workers  sync.WaitGroup
	departed sync.Map // has a key for each departure that has been given a worker
	mu       sync.Mutex
	failures []error // of the workers
}

func newBackupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "backup DB|--all --to STORE_URL [--policy|--follow]",
		Short: "Copy a database and its history to another store",
		Long: `Copy a database, with its history, to another store, or bring that copy up to date. The database's
owner does the work, with its own credentials, and copies only what is new. If the command is
interrupted, run it again.

With --all in place of DB it backs up every database, and the accounts. With --all --policy it
stores that as the cluster's policy, and returns. The nodes then keep the backup seconds behind, and
an idle database costs nothing. With --follow this command does that itself, until it is stopped.

A backup keeps history for as long as the database ever has, and for 14 days at least, unless
--retain says otherwise. Neither a DROP nor a shorter retention of the database reaches it.
A --retain that is shorter than the backup's takes effect after three days.`,
		Example: `  varve backup --all --to 's3://fernleaf-west/varve?region=us-west-2&profile=backups' --policy
  varve backup shop --to s3://fernleaf-west/varve?region=us-west-2
  varve check shop --store s3://fernleaf-west/varve?region=us-west-2`,
	}
	b, to := &backupRun{cmd: cmd}, requiredFlag(cmd, "to", storeUsage)
	// Gain: the loss of the store costs about ten seconds of commits, and not all since the last run.
	// Off because the command then never ends, and each round costs both stores some requests.
	// Turn it on for a database whose recent commits matter, under a supervisor such as systemd.
	// Journal: journal/backups.md.
	cmd.Flags().BoolVar(&b.follow, "follow", false, "keep the backup up to date until stopped")
	cmd.Flags().StringVar(&b.retain, "retain", "", "`duration` of the history that the backup keeps, such as 90d")
	all := allFlag(cmd, "back up every database, and the accounts")
	// Gain: the same, with no process to keep running, and with no request for an idle database.
	// Off because only the operator can say where backups go. varve status warns until then.
	// Turn it on in every cluster whose data matters.
	// Journal: journal/a-backup-policy.md.
	policy := cmd.Flags().Bool("policy", false, "with --all: have the nodes keep the backup up to date from now on")
	endPolicy := cmd.Flags().Bool("end-policy", false, "with --all: have them stop that, and leave the backup as it is")
	cmd.MarkFlagsMutuallyExclusive("follow", "policy", "end-policy")
	return adminCommand(cmd, func(admin adminOptions, args []string) (_ any, _ string, err error) {
		if b.to, err = urlForNodes(*to); err != nil {
			return nil, "", err
		}
		if (*policy || *endPolicy) && !*all {
			return nil, "", usageError("a policy covers every database: give --all in place of %s", args[0])
		} else if *endPolicy {
			_, err := admin.call(cmd.Context(), "end_backup_policy", b.to)
			return map[string]string{"url": b.to}, "there is no backup policy now; the backup in " + b.to + " stays as it is", err
		}
		if b.admin, err = admin.meetNodes(cmd.Context()); err != nil {
			return nil, "", err
		}
		if *policy {
			return b.setPolicy(cmd.Context())
		} else if *all {
			return b.everything(cmd.Context())
		}
		return b.one(cmd.Context(), args[0])
	})
}

func (b *backupRun) setPolicy(ctx context.Context) (any, string, error) {
	rows, err := b.admin.insist(ctx, isFailover, "set_backup_policy", b.to, b.retain)
	if err != nil {
		return nil, "", err
	}
	return rows[0], fmt.Sprintf("the accounts are backed up, and the nodes now keep every database in %s\n"+
		`they have %s to go through: "varve status" shows how far they have got`, b.to, rows[0]["databases"]), nil
}

// allFlag lets --all take the place of a command's database.
func allFlag(cmd *cobra.Command, usage string) *bool {
	all := cmd.Flags().Bool("all", false, usage)
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		if *all {
			return cobra.ExactArgs(0)(cmd, args)
		}
		return cobra.ExactArgs(1)(cmd, args)
	}
	return all
}

// urlForNodes refuses to send a secret, and resolves a directory here, since a node has another working directory.
func urlForNodes(url string) (string, error) {
	if dir, ok := strings.CutPrefix(url, "file://"); ok && dir != "" {
		dir, err := filepath.Abs(dir)
		return "file://" + dir, err
	}
	if err := stores.CheckShareable(url); err != nil {
		return "", usageError("%w", err)
	}
	return url, nil
}

func (b *backupRun) call(ctx context.Context, subject, name string, args ...any) ([]map[string]string, error) {
	return b.callUntil(ctx, func(error) bool { return false }, subject, name, args...)
}

// callUntil is call, but returns a hopeless error even with --follow.
func (b *backupRun) callUntil(ctx context.Context, hopeless func(error) bool, subject, name string, args ...any) ([]map[string]string, error) {
	rows, err := b.admin.insist(ctx, func(err error, failingFor time.Duration) bool {
		if hopeless(err) {
			return false
		}
		again := isFailover(err, failingFor) ||
			b.follow && !hasCode(err, sqlerr.UnknownDatabase) && (b.worked.Load() || classify(err).status != exitUsage && !hasCode(err, sqlerr.Unsupported))
		if again {
			b.cmd.PrintErrf("%s: trying again: %v\n", subject, classify(err))
		}
		return again
	}, name, args...)
	b.worked.CompareAndSwap(false, err == nil)
	if len(rows) > 0 && !b.mark.CompareAndSwap(nil, new(rows[0]["mark"])) && *b.mark.Load() != rows[0]["mark"] {
		b.scattered.Store(true)
	}
	if b.scattered.Load() {
		return nil, usageError("%s is not the same directory on every node, so none has the whole backup", b.to)
	}
	return rows, err
}

// seeOff starts a last round for each database that has lost a name, or with "" has been dropped, since the backup began.
func (b *backupRun) seeOff(ctx context.Context, name string) error {
	departures, err := b.call(ctx, "dropped databases", "backup_departures", name, b.to)
	for _, d := range departures {
		if _, begun := b.departed.LoadOrStore(d["id"]+d["until"], true); !begun {
			b.workers.Go(func() {
				subject := fmt.Sprintf("the earlier %s, %s", d["name"], d["id"])
				if rows, err := b.call(ctx, subject, "backup_last_round", d["id"], b.to, b.retain, d["until"]); err != nil {
					b.fail(subject, err)
				} else if obstacle := rows[0]["obstacle"]; obstacle != "" {
					b.cmd.PrintErrf("%s: its last commits cannot be backed up: %s\n", subject, obstacle)
				}
			})
		}
	}
	return err
}

func (b *backupRun) fail(subject string, err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.failures = append(b.failures, fmt.Errorf("%s: %v", subject, classify(err)))
}

// wait returns the failures of the workers, once all have ended.
func (b *backupRun) wait(ctx context.Context) error {
	b.workers.Wait()
	return cmp.Or(ctx.Err(), errors.Join(b.failures...))
}

// leave stops following a database that has lost its name, so that it is not thought to lag.
func (b *backupRun) leave(ctx context.Context, id string) {
	b.admin.insist(ctx, isFailover, "backup", id, b.to, b.retain)
}

// rounds makes one round, or with --follow any number, and reports each.
func (b *backupRun) rounds(ctx context.Context, round func() ([]map[string]string, error), report func(map[string]string)) error {
	for last := ""; ; {
		began := time.Now()
		rows, err := round()
		if err != nil {
			return err
		}
		report(rows[0])
		pause := roundEvery
		if rows[0]["last_commit"] == last {
			pause *= 2
		}
		last = rows[0]["last_commit"]
		if !b.follow || clock.Sleep(ctx, pause-time.Since(began)) != nil {
			return ctx.Err()
		}
	}
}

func (b *backupRun) round(ctx context.Context, subject, database string) ([]map[string]string, error) {
	return b.call(ctx, subject, "backup", database, b.to, b.retain, b.mode())
}

func (b *backupRun) mode() string { return map[bool]string{true: "follow"}[b.follow] }

func (b *backupRun) one(ctx context.Context, database string) (any, string, error) {
	var last atomic.Pointer[map[string]string]
	defer showProgress(b.cmd, func(ctx context.Context) string {
		if row := last.Load(); row != nil && lagOf(*row) < 3*roundEvery {
			return ""
		}
		rows, _ := b.admin.call(ctx, "backup_progress", database, b.to)
		return describeCopying(rows)
	})()
	round := func() ([]map[string]string, error) {
		rows, err := b.round(ctx, database, database)
		if err != nil {
			return nil, err
		}
		return rows, b.seeOff(ctx, database)
	}
	err := b.rounds(ctx, round, func(row map[string]string) {
		before := last.Swap(&row)
		if before != nil && (*before)["id"] != row["id"] {
			go b.leave(ctx, (*before)["id"])
		}
		if b.follow && (before == nil || (*before)["last_commit"] != row["last_commit"]) {
			b.cmd.PrintErrf("%s; %v behind\n", describeRound(row), lagOf(row).Round(100*time.Millisecond))
		}
	})
	if err == nil {
		err = b.wait(ctx)
	}
	if err != nil {
		return nil, "", err
	}
	row := *last.Load()
	return row, describeRound(row) + "\nthe backup holds " + row["periods"], nil
}

func lagOf(round map[string]string) time.Duration {
	until, _ := time.Parse(time.RFC3339, round["until"])
	return time.Since(until)
}

func bytesIn(row map[string]string, column string) int64 {
	n, _ := strconv.ParseInt(row[column], 10, 64)
	return n
}

func describeRound(row map[string]string) string {
	return fmt.Sprintf("%s is backed up to commit %s; copied %s", row["name"], row["last_commit"], humanize.IBytes(uint64(bytesIn(row, "copied_bytes"))))
}

func describeCopying(progress []map[string]string) string {
	if len(progress) == 0 {
		return ""
	}
	done, total := bytesIn(progress[0], "done_bytes"), bytesIn(progress[0], "total_bytes")
	if total == 0 {
		return "copied " + humanize.IBytes(uint64(done))
	}
	return fmt.Sprintf("%s copied %s of about %s", progressBar(done, total), humanize.IBytes(uint64(done)), humanize.IBytes(uint64(max(done, total))))
}
