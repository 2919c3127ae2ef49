package system

import (
	"encoding/json"
	"fmt"
	"maps"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/engine/kv"
)

// State is the whole system database at one version. It is never modified once a Cache has returned it.
type State struct {
	Version   Version
	Cluster   ClusterSettings
	Policy    BackupPolicy
	Globals   map[string]string // the variables that SET GLOBAL has set
	Accounts  Accounts
	Finalised version.Cluster // read it with ClusterVersion: release 0.1.0 stores none
	// Forgotten is the latest time for which a record has been dropped from Formers, or zero.
	Forgotten base.Timestamp

	names      table[Database]       // by Fold(name), and by ID
	tombstones table[Tombstone]      // by ID, and by Fold(name)
	formers    table[Former]         // by Fold(name) and Turn, and by ID
	settings   table[Settings]       // by ID
	rests      table[Rest]           // by ID
	idles      table[Idle]           // by ID, and again if no policy has settled it
	backups    table[base.Timestamp] // see BackupsChange
}

func idPart(id base.DatabaseID) string { return string(id[:]) }
func namePart(name string) string      { return Fold(name) + "\x00" }

// Lookup finds a database by name.
func (s *State) Lookup(name string) (Database, bool) { return s.names.rows.Get(Fold(name)) }

// Named finds a database by its ID, if it has a name.
func (s *State) Named(id base.DatabaseID) (Database, bool) {
	if found := withPrefix(&s.names.index, idPart(id)); found != nil {
		return found[0], true
	}
	return Database{}, false
}

// Tombstone returns a database's, if it has one.
func (s *State) Tombstone(id base.DatabaseID) (Tombstone, bool) {
	return s.tombstones.rows.Get(idPart(id))
}

// Settings returns a database's own.
func (s *State) Settings(id base.DatabaseID) Settings {
	settings, _ := s.settings.rows.Get(string(id[:]))
	return settings
}

// Databases lists those that have names, by Fold(name). Like the other lists, it takes time in proportion to the fleet.
func (s *State) Databases() []Database { return s.names.rows.Values() }

// Tombstones lists them by ID.
func (s *State) Tombstones() []Tombstone { return s.tombstones.rows.Values() }

// Formers lists them by Fold(name), then by Turn.
func (s *State) Formers() []Former { return s.formers.rows.Values() }

// AllSettings has those of the databases that have any.
func (s *State) AllSettings() map[base.DatabaseID]Settings {
	all := map[base.DatabaseID]Settings{}
	for id, settings := range s.settings.rows.Scan {
		all[base.DatabaseID([]byte(id))] = settings
	}
	return all
}

// WithSystem returns Databases together with the system database, by Fold(name).
func (s *State) WithSystem() map[string]Database {
	all := maps.Collect(s.names.rows.Scan)
	all[Name] = Database{Name: Name, ID: base.SystemDatabase}
	return all
}

// clone returns a state that rows can be applied to. Others may read s meanwhile, but not clone it.
func (s *State) clone() *State {
	next := &State{
		Version: s.Version, Cluster: s.Cluster, Policy: s.Policy, Globals: map[string]string{}, Finalised: s.Finalised, Forgotten: s.Forgotten,
		Accounts: s.Accounts, names: s.names.clone(), tombstones: s.tombstones.clone(), formers: s.formers.clone(), settings: s.settings.clone(), rests: s.rests.clone(),
		backups: s.backups.clone(), idles: s.idles.clone(),
	}
	next.Accounts.rows = s.Accounts.tree().Copy()
	maps.Copy(next.Globals, s.Globals)
	return next
}

func newState() *State {
	return (&State{Accounts: Accounts{split: new(splitAccounts)}}).clone()
}

// apply keeps no reference to the rows.
func (s *State) apply(rows ...Row) error {
	for _, row := range rows {
		if err := s.applyRow(row); err != nil {
			return fmt.Errorf("key %q: %w", row.Key, err)
		}
		if s.Finalised > version.Latest {
			return version.Supported.CheckStore(s.Finalised)
		}
	}
	return nil
}

func (s *State) applyRow(row Row) (err error) {
	switch row.Key[0] {
	case accountTag:
		s.Accounts.apply(Row{Key: row.Key[1:], Value: row.Value, Deleted: row.Deleted})
	case wholeAccountsTag:
		s.Accounts.Data = append(s.Accounts.Data, row.Value...)
	case clusterTag:
		s.Cluster, err = decodeOrZero[ClusterSettings](row)
	case policyTag:
		s.Policy, err = decodeOrZero[BackupPolicy](row)
	case globalTag:
		delete(s.Globals, string(row.Key[1:]))
		if !row.Deleted {
			s.Globals[string(row.Key[1:])] = string(row.Value)
		}
	case headerTag:
		var h header
		err = json.Unmarshal(row.Value, &h)
		s.Version, s.Accounts.Version, s.Finalised, s.Forgotten = h.Version, h.Accounts, h.Format, h.Forgotten
	case formerTag:
		err = s.formers.apply(row, func(key string, f Former) string { return idPart(f.ID) + key })
	case nameTag: // an ID has two names while the rows of a rename are being applied
		err = s.names.apply(row, func(key string, d Database) string { return idPart(d.ID) + key })
	case tombstoneTag:
		err = s.tombstones.apply(row, func(key string, t Tombstone) string { return namePart(t.Name) + key })
	case backupTag:
		err = s.backups.apply(row, func(string, base.Timestamp) string { return "" })
	case restTag:
		err = s.rests.apply(row, func(string, Rest) string { return "" })
	case idleTag:
		err = s.idles.apply(row, indexUnsettled)
	case settingsTag:
		err = s.settings.apply(row, func(string, Settings) string { return "" })
	}
	return err
}

func decodeOrZero[V any](row Row) (v V, err error) {
	if !row.Deleted {
		err = json.Unmarshal(row.Value, &v)
	}
	return v, err
}

// Decode returns the state in a scan of the whole system database, which it closes.
func Decode(it kv.Iterator) (*State, error) {
	defer it.Close()
	state := newState()
	for it.Next() {
		if err := state.apply(Row{Key: it.Key(), Value: it.Value().Data()}); err != nil {
			return nil, err
		}
	}
	return state, it.Err()
}
