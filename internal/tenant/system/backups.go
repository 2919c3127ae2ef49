package system

import (
	"context"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/kv"
)

// BackupsChange says, by the hash of a store's address, until when a backup there is
// meant to follow every database. Zero removes the entry. It needs version.Release030.
type BackupsChange map[string]base.Timestamp

// BackupFollowsUntil returns a store's entry, or zero.
func (s *State) BackupFollowsUntil(store string) base.Timestamp {
	until, _ := s.backups.rows.Get(store)
	return until
}

// BackupsOf returns the stores whose backups should follow a database, because they follow all that have names.
func (s *State) BackupsOf(id base.DatabaseID, now base.Timestamp) (stores []string) {
	if _, named := s.Named(id); named {
		for store, until := range s.backups.rows.Scan {
			if now < until {
				stores = append(stores, store)
			}
		}
	}
	return stores
}

// LacksBackup reports whether there are databases, but neither a policy nor a backup that follows them all.
func (s *State) LacksBackup(now base.Timestamp) bool {
	_, first, exists := s.names.rows.Min()
	return exists && !s.Policy.Exists() && len(s.BackupsOf(first.ID, now)) == 0
}

func applyBackups(ctx context.Context, w *writer, change Change) error {
	for store, until := range change.Backups {
		var value kv.Value
		if until != 0 {
			value = encode(until)
		}
		if err := w.set(ctx, append([]byte{backupTag}, store...), value); err != nil {
			return err
		}
	}
	return nil
}
