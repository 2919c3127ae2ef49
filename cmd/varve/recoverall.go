package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/varvedb/varve/internal/engine/backup"
	"github.com/varvedb/varve/internal/sql/account"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// everything is varve recover --all. One database that cannot be recovered keeps no other from serving.
func (r *recoveryRun) everything(ctx context.Context) (any, string, error) {
	var roster struct {
		backup.Roster
		account.Adoption
	}
	if err := r.admin.callForJSON(ctx, &roster, "recover_accounts", r.from, r.to); err != nil {
		return nil, "", err
	}
	for _, omission := range roster.Omissions { // at once, since another run would not know
		r.cmd.PrintErrln(omission)
	}
	if err := r.execute(ctx, roster.Settings); err != nil { // first, or a shorter retention would apply
		return nil, "", err
	}
	recovered, lines, failures := r.beginAll(ctx, roster.Databases)
	lines = append(lines, fmt.Sprintf("%d new accounts are ready", roster.Made))
	failures = append(failures, r.await(ctx, recovered...))
	text, err := strings.Join(slices.DeleteFunc(lines, func(line string) bool { return line == "" }), "\n"), errors.Join(failures...)
	if err != nil {
		r.cmd.PrintErrln(text)
	}
	text += r.describeNeed()
	if slices.ContainsFunc(recovered, func(row map[string]string) bool { return row["id"] == "" }) {
		text += "\nbut keep it if a database that was left alone did not come from there"
	}
	return recovered, text, err
}

func (r *recoveryRun) beginAll(ctx context.Context, databases []backup.Entry) (recovered []map[string]string, lines []string, failures []error) {
	recovered, lines, failures = make([]map[string]string, len(databases)), make([]string, len(databases)), make([]error, len(databases))
	var group errgroup.Group
	group.SetLimit(parallelDatabases)
	for i, d := range databases {
		group.Go(func() error {
			switch row, err := r.begin(ctx, d.ID.String(), d.Name); {
			case hasCode(err, sqlerr.DatabaseExists): // perhaps from an earlier run, and so worth waiting for
				recovered[i], lines[i] = map[string]string{"name": d.Name}, d.Name+" exists here, and was left alone"
			case err != nil:
				failures[i] = fmt.Errorf("%s: %v", d.Name, classify(err))
			default:
				recovered[i], lines[i] = row, describeRecovery(row)
			}
			return nil
		})
	}
	group.Wait()
	return slices.DeleteFunc(recovered, func(row map[string]string) bool { return row == nil }), lines, failures
}

func (r *recoveryRun) execute(ctx context.Context, statements []string) error {
	settings := maps.Clone(stockSettings)
	settings["sql_mode"] = "''" // in which the statements are quoted
	pool, err := r.admin.connect(settings)
	if err != nil {
		return err
	}
	defer pool.Close()
	for _, statement := range statements {
		if _, err := pool.ExecContext(ctx, statement); err != nil {
			return fmt.Errorf("%s: %v", statement, classify(err))
		}
	}
	return nil
}
