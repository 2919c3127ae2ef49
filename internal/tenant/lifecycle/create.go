package lifecycle

import (
	"context"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/tenant/system"
)

func (s *Manager) create(ctx context.Context, as system.Database, settings system.Settings, write func() (base.Commit, error)) (Copy, error) {
	made := Copy{Database: as}
	unfinished := system.Tombstone{Database: made.Database, Dropped: s.now(), Stage: system.Unfinished}
	settings.ReadOnly = false // a copy is made to be written
	err := s.System.Apply(ctx, system.Change{
		Bury: []system.Tombstone{unfinished}, Configure: map[base.DatabaseID]system.Settings{made.ID: settings},
	})
	if err == nil {
		made.Last, err = write()
	}
	if err == nil {
		err = s.finish(ctx, unfinished)
	}
	if err != nil {
		s.abandon(ctx, unfinished)
		return Copy{}, err
	}
	return made, nil
}
