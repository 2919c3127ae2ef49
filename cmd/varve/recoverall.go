package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/backup"
	"github.com/varvedb/varve/internal/server"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/tenant/system"
)

// everything is varve recover --all. One database that cannot be recovered keeps no other from serving.
func (r *recoveryRun) everything(ctx context.Context) (any, string, error) {
	var plan server.RecoveryPlan
	if err := r.admin.callForJSON(ctx, &plan, "recover_accounts", r.from, r.to, r.mode(), "partial"); err != nil {
		return nil, "", err
	}
	r.to = plan.At
	if r.to != "" {
		r.cmd.PrintErrln("recovering to " + r.to + ": give that time if you run this again")
	}
	for _, omission := range plan.Omissions { // at once, since another run would not know
		r.cmd.PrintErrln(omission)
	}
	refusals, err := r.execute(ctx, plan.Settings) // first, or a shorter retention would apply
	if err != nil {
		return nil, "", err
	}
	recovered, lines, failures := r.beginAll(ctx, plan.Databases, plan.Own)
	lines = append(slices.DeleteFunc(lines, func(line string) bool { return line == "" }), fmt.Sprintf("%d new accounts are ready", plan.Made))
	for _, lack := range append(plan.Lacks, refusals...) {
		failures = append(failures, errors.New(lack))
	}
	result, text, err := r.conclude(recovered, strings.Join(lines, "\n"), append(failures, r.await(ctx, recovered...))...)
	if slices.ContainsFunc(recovered, func(row map[string]string) bool { return row["id"] == "" }) {
		text += "\nbut keep it if a database that was left alone did not come from there"
	}
	return result, text, err
}

func (r *recoveryRun) beginAll(ctx context.Context, databases []backup.Entry, own map[base.DatabaseID]system.Settings) (recovered []map[string]string, lines []string, failures []error) {
	recovered, lines, failures = make([]map[string]string, len(databases)), make([]string, len(databases)), make([]error, len(databases))
	var group errgroup.Group
	group.SetLimit(parallelDatabases)
	for i, d := range databases {
		group.Go(func() error {
			settings, _ := json.Marshal(own[d.ID]) // which cannot fail
			switch row, err := r.begin(ctx, d.ID.String(), d.Name, string(settings)); {
			case hasCode(err, sqlerr.DatabaseExists): // perhaps from an earlier run, and so worth waiting for
				recovered[i], lines[i] = map[string]string{"name": d.Name}, d.Name+" exists here, and was left alone"
			case err != nil:
				failures[i] = fmt.Errorf("%s: %v", d.Name, classify(err))
			default:
				recovered[i], lines[i], failures[i] = row, describeRecovery(row), lossOf(row)
			}
			return nil
		})
	}
	group.Wait()
	return slices.DeleteFunc(recovered, func(row map[string]string) bool { return row == nil }), lines, failures
}

// execute goes on after a statement whose value is refused, which no other run would cure.
func (r *recoveryRun) execute(ctx context.Context, statements []string) (refusals []string, _ error) {
	settings := maps.Clone(stockSettings)
	settings["sql_mode"] = "''" // in which the statements are quoted
	pool, err := r.admin.connect(settings)
	if err != nil {
		return nil, err
	}
	defer pool.Close()
	for _, statement := range statements {
		if _, err := pool.ExecContext(ctx, statement); err == nil {
			continue
		} else if failure := classify(err); failure.status == exitUnavailable || !strings.HasPrefix(statement, "SET") {
			return nil, fmt.Errorf("%s: %v", statement, failure)
		} else {
			refusals = append(refusals, fmt.Sprintf("%s: %v", statement, failure))
		}
	}
	return refusals, nil
}
