package manifest

import (
	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/layout"
)

// BackupPin keeps the history that a backup has yet to copy, for a bounded time.
type BackupPin struct {
	// For is a hash of the address of the backup's store.
	For string `json:"for"`
	// Since is a time up to which the backup is complete. The horizon does not pass it.
	Since   base.Timestamp `json:"since"`
	Expires base.Timestamp `json:"expires"`
	// Following says that the backup is meant to keep up, so that its lag is worth an alert.
	Following bool `json:"following,omitempty"`
}

// Lags reports whether, at the time now, the backup is meant to keep up and lacks a commit.
func (p BackupPin) Lags(last base.Commit, now base.Timestamp) bool {
	return p.Following && p.Since < last.Time && now < p.Expires
}

// MaxBackups keeps their pins under about 2 KB.
const MaxBackups = 16

// HeldBack returns a horizon, or an earlier one if the pin of a backup still holds at the time now.
func (h History) HeldBack(horizon, now base.Timestamp) base.Timestamp {
	for _, pin := range h.Backups {
		if now < pin.Expires {
			horizon = min(horizon, pin.Since)
		}
	}
	return horizon
}

// BackedUpTo returns a time up to which the backup in a store is known to be complete, or zero.
func (h History) BackedUpTo(store string) base.Timestamp {
	for _, pin := range h.Backups {
		if pin.For == store {
			return pin.Since
		}
	}
	return 0
}

// Origin is the store that a database was recovered from, for as long as it needs that. The objects of the epochs up
// to Through are the database's own, and are being copied from there. One that has not arrived is read from there.
type Origin struct {
	URL string `json:"url"` // without credentials
	// Lineage names the objects there.
	layout.Lineage
	Through base.Epoch `json:"through"`
	// Replica says that the store is a replica of another cluster's, and not a backup.
	Replica bool `json:"replica,omitempty"`
	// Held says that the backup has been asked to delete nothing meanwhile.
	Held bool `json:"held,omitempty"`
	// Readers is what any snapshot of the database may need, whatever becomes of its history.
	Readers Hold `json:"readers"`
}
