package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// parallelDatabases bounds the connections of a command that works on every database. A round takes
// about two seconds, so a thousand databases each have one every twenty.
const parallelDatabases = 100

// mostPasses bounds a run that does not follow, in a cluster where databases keep being made.
const mostPasses = 3

// fleetBackup is the state of varve backup --all.
type fleetBackup struct {
	*backupRun
	stops  map[string]context.CancelFunc // by ID
	names  map[string]string             // likewise
	damage error                         // that has kept the last pass from backing up the system database

	// These are guarded by mu.
	rounds map[string]map[string]string // the last of each database, by ID; nil before the first
	said   string
}

// everything backs up the names and accounts, and gives each database a goroutine. Without --follow it does
// that again when they have ended, since a cluster can be recovered only to the times whose names are known.
func (b *backupRun) everything(ctx context.Context) (any, string, error) {
	f := &fleetBackup{backupRun: b, names: map[string]string{}, stops: map[string]context.CancelFunc{}, rounds: map[string]map[string]string{}}
	defer showProgress(b.cmd, f.describe)()
	defer f.workers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for pass, more := 1, true; more; pass++ {
		databases, err := f.backUpAccounts(ctx)
		if err != nil {
			return nil, "", err
		}
		anyNew := f.keepTo(ctx, databases)
		if err := b.seeOff(ctx, ""); err != nil {
			return nil, "", err
		} else if b.follow {
			more = clock.Sleep(ctx, roundEvery) == nil
		} else {
			f.workers.Wait()
			more = anyNew && pass < mostPasses
		}
	}
	if err := errors.Join(f.wait(ctx), f.damage); err != nil {
		return nil, "", err
	}
	rounds := slices.SortedFunc(maps.Values(f.rounds), func(a, b map[string]string) int { return strings.Compare(a["name"], b["name"]) })
	return append([]map[string]string{}, rounds...), fmt.Sprintf("%d databases and the accounts are backed up", len(rounds)), nil
}

// backUpAccounts returns the databases. Corruption of the system database's history holds up none of them.
func (f *fleetBackup) backUpAccounts(ctx context.Context) ([]map[string]string, error) {
	isCorrupt := func(err error) bool { return hasCode(err, sqlerr.Corrupted) }
	databases, err := f.callUntil(ctx, isCorrupt, "the accounts", "backup_accounts", f.to, f.mode())
	f.damage = nil
	if !isCorrupt(err) {
		return databases, err
	}
	f.damage = fmt.Errorf("the history of names and accounts is not backed up until this object is put back or, if it is an archive, leaves the longest retention: %v", classify(err))
	if f.follow {
		f.cmd.PrintErrln(f.damage)
	}
	return f.call(ctx, "the accounts", "backup_accounts", f.to, f.mode(), "sample")
}

// keepTo starts on the databases that are new, and stops following those that have been dropped.
func (f *fleetBackup) keepTo(ctx context.Context, databases []map[string]string) (anyNew bool) {
	dropped := maps.Clone(f.stops)
	for _, d := range databases {
		delete(dropped, d["id"])
		renamed := !f.follow && f.names[d["id"]] != d["name"] // since its round, so it needs another
		f.names[d["id"]] = d["name"]
		if f.stops[d["id"]] == nil || renamed {
			ctx, stop := context.WithCancel(ctx)
			f.stops[d["id"]], anyNew = stop, true
			f.workers.Go(func() { f.backUp(ctx, d["name"], d["id"]) })
		}
	}
	for id, stop := range dropped {
		stop()
		delete(f.stops, id)
		f.workers.Go(func() { f.leave(ctx, id) })
	}
	return anyNew
}

func (f *fleetBackup) backUp(ctx context.Context, name, id string) {
	report := func(row map[string]string) {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.rounds[id] = row
	}
	report(nil)
	err := f.backupRun.rounds(ctx, func() ([]map[string]string, error) { return f.round(ctx, name, id) }, report)
	if err != nil {
		f.fail(name, err)
		f.mu.Lock()
		defer f.mu.Unlock()
		delete(f.rounds, id)
	}
}

func (f *fleetBackup) describe(context.Context) string {
	f.mu.Lock()
	defer f.mu.Unlock()
	done := 0
	for _, row := range f.rounds {
		if row != nil {
			done++
		}
	}
	text := fmt.Sprintf("%d of %d databases have been backed up", done, len(f.rounds))
	if text == f.said {
		return ""
	}
	f.said = text
	return text
}
