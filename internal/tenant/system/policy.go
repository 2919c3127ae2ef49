package system

import (
	"context"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/txn"
)

// BackupPolicy tells the nodes to keep every database backed up in one store. The zero policy is none. It needs version.Release050.
//
// Invariant: a database that has a commit, a name or a setting which the policy's backup lacks is Owed.
// Only an Idle that has the policy's nonce says that a database is not, and whatever would change the database replaces that first.
// So a new policy, and a new database, need no mark to be written.
type BackupPolicy struct {
	URL string `json:"url"` // without credentials
	// Store is the hash of the store's address, and Mark tells a directory from others that have its path.
	Store string `json:"store"`
	Mark  string `json:"mark,omitempty"`
	// Retention, unless it is zero, is how much history each database's backup is to keep.
	Retention time.Duration `json:"retention,omitempty"`
	// Shortened is when the retention was last made shorter, unless it has been made longer since. It is only for a warning.
	Shortened base.Timestamp `json:"shortened,omitempty"`
	// Adoption identifies the last adoption of the cluster's own store. A copy that is adopted later does not follow the policy.
	Adoption string `json:"adoption,omitempty"`
	// Began is when a policy first named this store. Databases that had been dropped by then are left out.
	Began base.Timestamp `json:"began"`
	// Nonce and Set are new each time that the policy is set.
	Nonce string         `json:"nonce"`
	Set   base.Timestamp `json:"set"`
}

// Exists reports whether it is not the zero policy.
func (p BackupPolicy) Exists() bool { return p != BackupPolicy{} }

// Covered reports whether the policy applies to a database: the system database, one that has a name, or one dropped since it began.
func (s *State) Covered(id base.DatabaseID) bool {
	if !s.Policy.Exists() {
		return false
	} else if _, named := s.Named(id); named || id == base.SystemDatabase {
		return true
	}
	t, buried := s.Tombstone(id)
	return buried && t.Stage == Dropped && max(t.Dropped, t.Until) >= s.Policy.Began
}

// Owed reports whether the policy's backup of a database may lack something. That is so of every open database.
func (s *State) Owed(id base.DatabaseID) bool {
	return s.Covered(id) && s.Idle(id).Policy != s.Policy.Nonce
}

// AllOwed lists the tenants' databases that are Owed. It takes time in proportion to the fleet.
func (s *State) AllOwed() (owed []base.DatabaseID) {
	for _, d := range s.names.rows.Scan {
		if s.Owed(d.ID) {
			owed = append(owed, d.ID)
		}
	}
	for _, t := range s.tombstones.rows.Scan {
		if s.Owed(t.ID) {
			owed = append(owed, t.ID)
		}
	}
	return owed
}

// NewlyOwed lists some of AllOwed, among them all that have come to be Owed since the policy was set. It takes no time for idle databases.
func (s *State) NewlyOwed() (owed []base.DatabaseID) {
	for key := range s.idles.index.Scan {
		if id := base.DatabaseID([]byte(key)); s.Owed(id) {
			owed = append(owed, id)
		}
	}
	return owed
}

// indexUnsettled is the second key of the table of Idles.
func indexUnsettled(key string, idle Idle) string {
	if idle.Policy != "" {
		return ""
	}
	return key
}

func applyPolicy(ctx context.Context, w *writer, change Change) error {
	if change.Policy == nil {
		return nil
	}
	var value kv.Value
	if change.Policy.Exists() {
		value = encode(*change.Policy)
	}
	return w.set(ctx, []byte{policyTag}, value)
}

// oweRounds makes Owed each database whose name or settings a change has touched, since a backup records those too.
func oweRounds(ctx context.Context, w *writer, change Change) error {
	touched := map[base.DatabaseID]bool{}
	for id := range change.Configure {
		touched[id] = true
	}
	for _, dead := range change.Exhume { // unless it is named or buried again, this is its end
		delete(touched, dead.ID)
	}
	for _, d := range change.Link {
		touched[d.ID] = true
	}
	for _, dead := range change.Bury {
		touched[dead.ID] = dead.Stage == Dropped
	}
	if len(touched) == 0 {
		return nil
	}
	policy, err := w.txn.Get(ctx, []byte{policyTag}, txn.Access{})
	for id, owed := range touched {
		if err == nil && owed && policy.Exists() {
			err = w.set(ctx, idKey(idleTag, id), encode(awake(w.txn.Wall())))
		}
	}
	return err
}
