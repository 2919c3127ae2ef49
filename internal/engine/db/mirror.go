package db

import (
	"slices"

	"github.com/varvedb/varve/internal/base"
	clusterversion "github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/engine/checkpoint"
	"github.com/varvedb/varve/internal/engine/pack"
)

// mirroring returns which of a database's packs are stored twice. An older build can read a database that has
// mirrors, and would only fail to delete them. So the system database has them too, unlike other new formats.
func (e *Env) mirroring(id base.DatabaseID) pack.Mirroring {
	switch {
	case !e.Version.Active(clusterversion.Mirrors):
		return pack.MirrorNone
	case id == base.SystemDatabase:
		return pack.MirrorAll
	}
	return pack.MirrorVital
}

// addRepairs has a checkpoint empty the packs that have been read from their mirrors, as far as it has room.
func (d *DB) addRepairs(in *checkpoint.Input) {
	packs := d.pages.Degraded()
	packs = packs[:min(len(packs), max(0, checkpoint.MaxEvacuations-len(in.Evacuate)))]
	for _, id := range packs {
		d.logger.Warn("a pack is damaged; its pages are being copied from its mirror", "object", d.log.Lineage.Pack(id))
		if !slices.Contains(in.Evacuate, id) {
			in.Evacuate = append(slices.Clip(in.Evacuate), id)
		}
	}
}
