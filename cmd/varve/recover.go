package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/varvedb/varve/internal/base/clock"
)

// recoveryRun is one run of varve recover.
type recoveryRun struct {
	cmd            *cobra.Command
	admin          anyNode
	from, to       string
	readOnly, wait bool
}

func newRecoverCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "recover DB --from STORE_URL --as NEW [--to TIME]",
		Short: "Make a database from a backup, or from a replicated bucket",
		Long: `Make a new database, on any cluster, from what "varve backup" has stored. DB is a name or an ID. NEW
has the backup's last commit and its history, or with --to exactly what was committed by TIME.

NEW serves at once, and reads from the backup what has not been copied yet. Its owner copies the
rest, through any failover, whether or not this command stays to say so. Until then keep the backup.

STORE_URL may also be a cluster's bucket that something else has replicated, in any order. Stop the
replication first. NEW then has the last commit that is whole there, and the command says what is lost.

Whatever cannot be recovered is named, and the status is then 1, even if the rest is serving.

With --all in place of DB and --as, it recovers the accounts, and every database under its own name.
It leaves alone those that this cluster has already, so if it is interrupted, run it again.
Grants that would reach those are left out, and listed.`,
		Example: `  varve recover shop --from s3://fernleaf-west/varve --as shop
  varve recover shop --from s3://fernleaf-west/varve --as shop_before --to 2027-01-04T09:30:00Z
  varve recover --all --from s3://fernleaf-west/varve`,
	}
	r, from, flags := &recoveryRun{cmd: cmd}, requiredFlag(cmd, "from", storeUsage), cmd.Flags()
	as := flags.String("as", "", "`name` of the new database (required, but for --all)")
	flags.StringVar(&r.to, "to", "", "`time` to go back to, as for varve restore")
	flags.BoolVar(&r.wait, "wait", true, "stay until nothing more is needed from STORE_URL")
	// Gain: the nodes need no right to write to the backup. Not measured.
	// Off because a backup that is still being updated could then delete what the new database has yet to copy.
	// Turn it on when the backup's store is read-only, and "varve backup" has been stopped.
	// Journal: journal/backups.md.
	flags.BoolVar(&r.readOnly, "read-only", false, "write nothing to the backup, which nothing else may then be updating")
	all := allFlag(cmd, "recover every database, and the accounts")
	return adminCommand(cmd, func(admin adminOptions, args []string) (_ any, _ string, err error) {
		if *all == (*as != "") {
			return nil, "", usageError("give either DB and --as, or --all")
		}
		if r.from, err = urlForNodes(*from); err != nil {
			return nil, "", err
		}
		if r.admin, err = admin.meetNodes(cmd.Context()); err != nil {
			return nil, "", err
		}
		if *all {
			return r.everything(cmd.Context())
		}
		row, err := r.begin(cmd.Context(), args[0], *as)
		if err != nil {
			return nil, "", err
		}
		text := describeRecovery(row)
		if row["grants"] != "" {
			text += "\nthe source had these grants, which have not been made here:\n" + row["grants"]
		}
		return r.conclude(row, text, lossOf(row), r.await(cmd.Context(), row))
	})
}

// conclude fails a recovery that lacks anything, after it has said what is ready.
func (r *recoveryRun) conclude(result any, ready string, failures ...error) (any, string, error) {
	if err := errors.Join(failures...); err != nil {
		asJSON, _ := r.cmd.Flags().GetBool("json")
		return nil, "", errors.Join(err, printResult(r.cmd, asJSON, result, ready), fmt.Errorf("the recovery is not whole, so keep %s", r.from))
	}
	return result, ready + r.describeNeed(), nil
}

func lossOf(recovered map[string]string) error {
	if recovered["lost"] == "" {
		return nil
	}
	return fmt.Errorf("%s: %s", recovered["name"], recovered["lost"])
}

func (r *recoveryRun) mode() string { return map[bool]string{true: "read-only"}[r.readOnly] }

func (r *recoveryRun) begin(ctx context.Context, database, as string, settings ...any) (map[string]string, error) {
	rows, err := r.admin.call(ctx, "recover", append([]any{database, r.from, as, r.to, r.mode()}, settings...)...)
	if err != nil {
		return nil, err
	}
	return rows[0], nil
}

// await has some recovered databases opened, which starts their copying, and waits for that to end if it is to.
func (r *recoveryRun) await(ctx context.Context, recovered ...map[string]string) error {
	var progress atomic.Value
	progress.Store("")
	defer showProgress(r.cmd, func(context.Context) string { return progress.Load().(string) })()
	var group errgroup.Group
	group.SetLimit(parallelDatabases)
	for _, d := range recovered {
		group.Go(func() error {
			for {
				rows, err := r.admin.insist(ctx, isFailover, "recovery_progress", cmp.Or(d["id"], d["name"]))
				if err != nil {
					return failure{fmt.Errorf("%s: %v", d["name"], classify(err)), classify(err).status, ""}
				} else if len(rows) == 0 || !r.wait {
					return nil
				}
				progress.Store(d["name"] + " is serving; " + describeCopying(rows))
				if err := clock.Sleep(ctx, progressEvery/4); err != nil {
					return err
				}
			}
		})
	}
	return group.Wait()
}

func (r *recoveryRun) describeNeed() string {
	if r.wait {
		return "\nnothing more is needed from " + r.from
	}
	return "\nkeep " + r.from + " until CALL varve.recovery_progress(name) returns no row"
}

func describeRecovery(row map[string]string) string {
	_, text, _ := describeCopy([]map[string]string{row}, nil)
	return text
}
