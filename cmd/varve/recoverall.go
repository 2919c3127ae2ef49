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
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// parallelAccounts is how many are made at once. Each statement waits for a commit.
const parallelAccounts = 16

// everything is varve recover --all. One database that cannot be recovered keeps no other from serving.
func (r *recoveryRun) everything(ctx context.Context) (any, string, error) {
	var roster struct {
		backup.Roster
		Taken []string `json:"taken"`
	}
	if err := r.admin.callForJSON(ctx, &roster, "backup_roster", r.from); err != nil {
		return nil, "", err
	}
	if err := r.execute(ctx, [][]string{roster.Settings}); err != nil { // first, or a shorter retention would apply
		return nil, "", err
	}
	recovered, lines, failures := r.beginAll(ctx, roster.Databases)
	var creations, grants [][]string
	for _, a := range roster.Accounts {
		creations, grants = append(creations, []string{string(a.Create)}), append(grants, a.Grants)
	}
	failures = append(failures, r.execute(ctx, creations), r.execute(ctx, grants))
	lines = append(lines, fmt.Sprintf("%d accounts are ready", len(roster.Accounts)))
	for _, name := range roster.Taken {
		lines = append(lines, name+" exists here with another password, and was given no grants")
	}
	failures = append(failures, r.await(ctx, recovered...))
	text, err := strings.Join(slices.DeleteFunc(lines, func(line string) bool { return line == "" }), "\n"), errors.Join(failures...)
	if err != nil {
		r.cmd.PrintErrln(text)
	}
	return recovered, text + r.describeNeed(), err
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

// execute runs scripts side by side, and goes on after a statement that fails.
func (r *recoveryRun) execute(ctx context.Context, scripts [][]string) error {
	settings := maps.Clone(stockSettings)
	settings["sql_mode"] = "''" // in which the statements are quoted
	pool, err := r.admin.connect(settings)
	if err != nil {
		return err
	}
	defer pool.Close()
	pool.SetMaxIdleConns(parallelAccounts)
	failures := make([]error, len(scripts))
	var group errgroup.Group
	group.SetLimit(parallelAccounts)
	for i, script := range scripts {
		group.Go(func() error {
			for _, statement := range script {
				if _, err := pool.ExecContext(ctx, statement); err != nil {
					withoutHash, _, _ := strings.Cut(statement, " IDENTIFIED WITH ")
					failures[i] = errors.Join(failures[i], fmt.Errorf("%s: %v", withoutHash, classify(err)))
				}
			}
			return nil
		})
	}
	group.Wait()
	return errors.Join(failures...)
}
