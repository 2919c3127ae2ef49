package check

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/backup"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/manifest"
)

// RunBackup is Run for a database's backup, and for the names and accounts that a recovery of it may need. Only env's cache is used.
func RunBackup(ctx context.Context, env *db.Env, store *backup.Store, m *backup.Manifest, deep bool) (Report, error) {
	report, err := checkEditions(ctx, env, store, m, deep)
	if err != nil {
		return report, err
	}
	system, err := store.Last(ctx, base.SystemDatabase, backup.Glance)
	if err == nil && system.Latest != nil && m.Latest.DB != base.SystemDatabase {
		var r Report
		r, err = checkEditions(ctx, env, store, system, deep)
		report.Problems = append(report.Problems, r.Problems...)
	}
	if err = cmp.Or(err, store.ReadNames(ctx, m.Name)); base.IsCorruption(err) {
		report.Problems, err = append(report.Problems, err.Error()), nil
	}
	return report, err
}

// checkEditions checks every edition that a backup keeps. The figures are those of the latest, and so count the others as garbage.
func checkEditions(ctx context.Context, env *db.Env, store *backup.Store, m *backup.Manifest, deep bool) (report Report, _ error) {
	env = db.NewEnv(db.EnvConfig{Store: store.Backups, Cache: env.Cache, Clock: env.Clock})
	err := store.Editions(ctx, m, func(edition *manifest.Manifest) error {
		r, err := (&checker{env: env, deep: deep, edition: edition}).check(ctx, edition.DB)
		if edition == m.Latest {
			report = r
		} else {
			report.Problems = append(report.Problems, r.Problems...)
		}
		return err
	})
	slices.Sort(report.Problems)
	report.Periods, report.Problems = m.Periods, slices.Compact(report.Problems)
	if err != nil || len(report.Problems) == 0 {
		return report, err
	}
	later, err := store.Recent(ctx, m.Latest.DB)
	if err == nil && later.Swept > m.Number {
		err = fmt.Errorf("the backup has moved on, and may rightly have deleted what was being checked: stop it, and check again (%s)", report.Problems[0])
	}
	return report, err
}
