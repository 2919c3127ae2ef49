package check

import (
	"context"
	"fmt"
	"slices"

	"github.com/varvedb/varve/internal/engine/backup"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/manifest"
)

// RunBackup is Run for every edition that a backup keeps. Only env's cache is used.
// The figures are those of the latest edition, and so count the others as garbage.
func RunBackup(ctx context.Context, env *db.Env, store *backup.Store, m *backup.Manifest, deep bool) (report Report, _ error) {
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
