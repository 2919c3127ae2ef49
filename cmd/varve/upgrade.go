package main

import (
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/go-sql-driver/mysql"
	"github.com/spf13/cobra"

	"github.com/varvedb/varve/internal/server/upgrade"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/storage"
)

func newUpgradeCommand() *cobra.Command {
	// A new cluster version is off in an existing store until this command turns it on.
	// Gain: the formats and features that CHANGELOG.md lists. They were not measured as a whole.
	// Off because until then any node can be rolled back to the previous release, and afterwards none can.
	// Turn it on once every node runs the new build, and there is no more need to go back.
	// Journal: journal/upgrades.md.
	cmd := &cobra.Command{
		Use:   "upgrade",
		Short: "Finalise an upgrade, once every node runs the new build",
		Long: `Turn on the stored formats and features of the build that the nodes now run. Until then the store
stays as the previous release wrote it, and any node can be rolled back. Afterwards none can.

It first lists what would be affected: tables with stored generated columns or indexes on expressions,
tables whose indexes on text are in an older format, and stored expressions that the new build does
not accept. If there are any, it goes on only with --yes. Then it checks or rebuilds those tables,
one at a time, and they stay in use. Run it again to resume, and after a restore to an earlier time.

After "varve serve --migrate", a table whose values an older release computed refuses new rows,
and reads of those values, until its turn is over.

It refuses while a node of an older build may be running. See docs/upgrading.md.`,
		Example: `  varve upgrade --dry-run
  varve upgrade`,
		Args: cobra.NoArgs,
	}
	dryRun := cmd.Flags().Bool("dry-run", false, "only list what would change")
	yes := cmd.Flags().Bool("yes", false, "go on although tables or stored expressions are affected")
	return adminCommand(cmd, func(admin adminOptions, _ []string) (any, string, error) {
		ctx, progress := cmd.Context(), cmd.ErrOrStderr()
		report, err := admin.planUpgrade(ctx)
		if err != nil || *dryRun {
			return report, report.String(), err
		}
		fmt.Fprintln(progress, report)
		if report.From < report.To && len(report.waysPastReadOnly()) > 0 {
			return nil, "", advise(errors.New("nothing has been changed, as read-only tables could not be rebuilt"),
				`Run the statements above, then "varve upgrade" again, and then set those modes back to 1.`)
		}
		if report.From < report.To && len(report.OlderNodes) == 0 && report.affectsAnything() && !*yes {
			return nil, "", advise(errors.New("nothing has been changed, as tables or stored expressions would be affected"),
				"To go on all the same, add --yes.")
		}
		if err := admin.finalise(ctx, &report, progress); err != nil {
			return nil, "", err
		}
		return report, fmt.Sprintf("the store is at cluster version %d", report.To), nil
	})
}

// upgradeReport is a node's plan, and what came of trying its stored expressions.
type upgradeReport struct {
	upgrade.Plan
	Refused   []string `json:"refused_expressions"`
	Finalised bool     `json:"finalised"`
}

func (r upgradeReport) affected() (count int) {
	for _, d := range r.Databases {
		count += len(d.Stale) + len(d.Outdated) + len(d.Unconfirmed) + len(d.NoDefiner)
	}
	return count
}

func (r upgradeReport) affectsAnything() bool {
	return r.affected()+len(r.Refused)+len(r.corrupt()) > 0
}

func (r upgradeReport) corrupt() (lines []string) {
	for _, d := range r.Databases {
		if d.Corrupt != "" {
			lines = append(lines, d.Name+": "+d.Corrupt)
		}
	}
	return lines
}

// waysPastReadOnly returns the statements that lift the modes which would leave tables stale, and so unreadable.
func (r upgradeReport) waysPastReadOnly() (statements []string) {
	if r.SuperReadOnly && slices.ContainsFunc(r.Databases, func(d upgrade.Database) bool { return len(d.Stale) > 0 }) {
		statements = append(statements, "SET GLOBAL super_read_only = 0")
	}
	for _, d := range r.Databases {
		if d.ReadOnly && len(d.Stale) > 0 {
			statements = append(statements, "ALTER DATABASE "+quoteName(d.Name)+" READ ONLY = 0")
		}
	}
	return statements
}

func quoteName(name string) string { return "`" + strings.ReplaceAll(name, "`", "``") + "`" }

func (r upgradeReport) String() string {
	var text strings.Builder
	list := func(title string, items []string) {
		if len(items) > 0 {
			fmt.Fprintf(&text, "%s:\n  %s\n", title, strings.Join(items, "\n  "))
		}
	}
	fmt.Fprintf(&text, "The store is at cluster version %d, and this node's build supports up to %d.\n", r.From, r.To)
	list("Finalising turns on", r.Changes)
	list("These nodes run an older build, and must be replaced first", r.OlderNodes)
	var stale, outdated, unconfirmed, noDefiner []string
	for _, d := range r.Databases {
		for _, t := range d.Stale {
			stale = append(stale, fmt.Sprintf("%s.%s, about %d rows: %s", d.Name, t.Name, t.Rows, strings.Join(t.Expressions, ", ")))
		}
		for _, code := range d.NoDefiner {
			noDefiner = append(noDefiner, d.Name+": "+code)
		}
		for _, t := range d.Unconfirmed {
			unconfirmed = append(unconfirmed, fmt.Sprintf("%s.%s, about %d rows", d.Name, t.Name, t.Rows))
		}
		for _, t := range d.Outdated {
			outdated = append(outdated, fmt.Sprintf("%s.%s, about %d rows", d.Name, t.Name, t.Rows))
		}
	}
	list("These tables store the results of expressions, and must be rebuilt", stale)
	list("Read-only modes keep some of those from being rebuilt, so first run", r.waysPastReadOnly())
	list("These tables have indexes on text in an older format, and stay in use while they are rebuilt", outdated)
	list("These tables store the results of expressions, and stay in use while those are checked, and corrected if need be", unconfirmed)
	list("These have no definer, and so every privilege in their database. Each is given the account that it names, or else yours; drop any that you do not trust", noDefiner)
	list("These stored expressions are not accepted", r.Refused)
	list("These databases are corrupt, so their tables cannot be looked at until they are mended", r.corrupt())
	if !r.affectsAnything() {
		text.WriteString("No table or stored expression is affected.")
	}
	return strings.TrimSpace(text.String())
}

// whileNamesChange repeats work, which begins by listing the databases, if one of those has since been renamed or dropped.
func whileNamesChange(work func() error) (err error) {
	const mostTries = 20
	for range mostTries {
		if err = work(); !isUnknownDatabase(err) {
			break
		}
	}
	return err
}

func isUnknownDatabase(err error) bool {
	const unknownDatabase = 1049
	answer, ok := errors.AsType[*mysql.MySQLError](err)
	return ok && answer.Number == unknownDatabase
}

func (o adminOptions) planUpgrade(ctx context.Context) (report upgradeReport, err error) {
	err = whileNamesChange(func() error {
		report, err = o.tryToPlanUpgrade(ctx)
		return err
	})
	return report, err
}

func (o adminOptions) tryToPlanUpgrade(ctx context.Context) (report upgradeReport, _ error) {
	rows, err := o.call(ctx, "upgrade_plan")
	if err == nil {
		err = json.Unmarshal([]byte(rows[0]["json"]), &report.Plan)
	}
	if err != nil {
		return report, err
	}
	report.Finalised = report.From >= report.To
	err = o.inEachDatabase(ctx, report.Databases, func(conn *sql.Conn, d upgrade.Database) error {
		for _, e := range d.Expressions {
			prepared, err := conn.PrepareContext(ctx, e.Query)
			if answer, ok := errors.AsType[*mysql.MySQLError](err); ok && classify(err).status != exitUnavailable && !isUnknownDatabase(err) {
				report.Refused = append(report.Refused, fmt.Sprintf("%s: %s: %s", d.Name, e.What, answer.Message))
				continue
			} else if err != nil {
				return err
			}
			prepared.Close()
		}
		return nil
	})
	return report, err
}

// finalise also rebuilds the stale tables, and so resumes a run that was cut short.
func (o adminOptions) finalise(ctx context.Context, report *upgradeReport, progress io.Writer) error {
	// It is asked for even if it is done already: a run that was cut short may not have waited for every node to hear.
	if _, err := o.call(ctx, "finalise_upgrade"); err != nil {
		return err
	}
	report.Finalised = true
	if err := whileNamesChange(func() error { return o.rebuild(ctx, progress) }); err != nil {
		return advise(err, `The upgrade is finalised. Put that right, and run "varve upgrade" again to rebuild the rest.`)
	}
	return nil
}

func (o adminOptions) rebuild(ctx context.Context, progress io.Writer) error {
	current, err := o.tryToPlanUpgrade(ctx) // tables may have been made since the first plan
	if err != nil {
		return err
	}
	var failed []error
	for _, line := range current.corrupt() {
		failed = append(failed, errors.New("database "+line))
	}
	err = o.inEachDatabase(ctx, current.Databases, func(conn *sql.Conn, d upgrade.Database) error {
		if d.Unqualify != "" {
			fmt.Fprintf(progress, "updating the views, triggers and procedures of %s\n", d.Name)
			if _, err := conn.ExecContext(ctx, d.Unqualify); isUnknownDatabase(err) {
				return err
			} else if err != nil {
				failed = append(failed, fmt.Errorf("altering %s: %v", d.Name, err))
			}
		}
		for _, t := range slices.Concat(d.Stale, d.Outdated, d.Unconfirmed) {
			if err := bringUpToDate(ctx, conn, d.Name, t, progress); isUnknownDatabase(err) {
				return err
			} else if err != nil {
				failed = append(failed, fmt.Errorf("rebuilding %s.%s: %v%s", d.Name, t.Name, err, waysToMend(ctx, conn, t, err)))
			}
		}
		return ctx.Err()
	})
	return errors.Join(append(failed, err)...)
}

// bringUpToDate rebuilds a table, unless its values can be confirmed as they are.
func bringUpToDate(ctx context.Context, conn *sql.Conn, database string, t storage.StaleTable, progress io.Writer) error {
	if t.Confirm != "" {
		fmt.Fprintf(progress, "checking the computed values of %s.%s\n", database, t.Name)
		_, err := conn.ExecContext(ctx, t.Confirm)
		if answer, ok := errors.AsType[*mysql.MySQLError](err); !ok || int(answer.Number) != sqlerr.Unsupported.Number {
			return err
		}
	}
	fmt.Fprintf(progress, "rebuilding %s.%s\n", database, t.Name)
	_, err := conn.ExecContext(ctx, t.Rebuild)
	return err
}

// waysToMend returns lines that say how to get past the failure of a rebuild.
func waysToMend(ctx context.Context, conn *sql.Conn, t storage.StaleTable, failure error) string {
	const duplicateEntry, outOfRange, tooLong, noParent, checkFailed, keyTooLong = 1062, 1264, 1406, 1452, 3819, 50005
	answer, ok := errors.AsType[*mysql.MySQLError](failure)
	if !ok {
		return ""
	}
	switch answer.Number {
	case duplicateEntry:
		return listCollisions(ctx, conn, t) + "\n  change or delete all but one of the equal rows, picking them by a column that is not generated, or with = BINARY; " +
			"if they have children, change those yourself, with foreign_key_checks off"
	case outOfRange, tooLong:
		return "\n  widen the column, or UPDATE or DELETE the row, picking it by a column that is not generated"
	case noParent:
		return "\n  to rebuild it all the same, and mend the rows afterwards: SET foreign_key_checks = 0; " + t.Rebuild
	case checkFailed:
		return "\n  to rebuild it all the same, and mend the rows afterwards, alter the table with ALTER CHECK ... NOT ENFORCED, and then FORCE"
	case keyTooLong:
		return "\n  shorten the value, or index a prefix of it"
	}
	return ""
}

// listCollisions returns a line for each group of equal values.
func listCollisions(ctx context.Context, conn *sql.Conn, t storage.StaleTable) string {
	var text strings.Builder
	for _, c := range t.Collisions {
		rows, err := conn.QueryContext(ctx, c.Query)
		if err == nil {
			for err == nil && rows.Next() {
				var values string
				err = rows.Scan(&values)
				fmt.Fprintf(&text, "\n  equal in %s: %s", c.Index, values)
			}
			err = errors.Join(err, rows.Err(), rows.Close())
		}
		if err != nil {
			fmt.Fprintf(&text, "\n  listing the equal values in %s: %v", c.Index, err)
		}
	}
	return text.String()
}

// inEachDatabase calls work with a connection whose current database is each in turn, but for those that are corrupt.
func (o adminOptions) inEachDatabase(ctx context.Context, databases []upgrade.Database, work func(*sql.Conn, upgrade.Database) error) error {
	pool, err := o.connect(stockSettings)
	if err != nil {
		return err
	}
	defer pool.Close()
	conn, err := pool.Conn(ctx)
	if err != nil {
		return err
	}
	defer conn.Close()
	for _, d := range databases {
		if d.Corrupt != "" {
			continue
		}
		_, err := conn.ExecContext(ctx, "USE "+quoteName(d.Name))
		if err == nil {
			err = work(conn, d)
		}
		if err != nil {
			return fmt.Errorf("database %s: %w", d.Name, err)
		}
	}
	return nil
}
