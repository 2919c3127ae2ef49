package db

import (
	"github.com/varvedb/varve/internal/base"
	clusterversion "github.com/varvedb/varve/internal/base/version" // this package has a type called version
)

// ClusterVersion returns the cluster version whose formats may be written in a database.
//
// The objects of the system database stay in the oldest formats that this build
// supports. The cluster version is stored there, so a build that is too old for the store
// must be able to read that far, to refuse it for the right reason.
func (e *Env) ClusterVersion(id base.DatabaseID) clusterversion.Cluster {
	if id == base.SystemDatabase {
		return clusterversion.Oldest
	}
	return e.Version.Current()
}

// ClusterVersion returns the cluster version whose formats may be written in d.
func (d *DB) ClusterVersion() clusterversion.Cluster { return d.env.ClusterVersion(d.ID()) }

// Active reports whether the formats of cluster version c may be written in d.
func (d *DB) Active(c clusterversion.Cluster) bool { return d.mayWrite(c) }
