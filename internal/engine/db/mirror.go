package db

import (
	"github.com/varvedb/varve/internal/base"
	clusterversion "github.com/varvedb/varve/internal/base/version"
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
