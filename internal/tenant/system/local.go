package system

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/txn"
)

// The first byte of a key says what it holds:
//
//	'a' | piece uint32   a piece of Accounts.Data
//	'c'                  ClusterSettings, as JSON
//	'f' | folded name | 0 | turn uint64   Former, as JSON
//	'g' | name           a global variable's value, as text
//	'h'                  header, as JSON
//	'n' | folded name    Database, as JSON
//	'r' | Reader         empty
//	's' | id             Settings, as JSON
//	't' | id             Tombstone, as JSON
const (
	accountsTag  = 'a'
	clusterTag   = 'c'
	formerTag    = 'f'
	globalTag    = 'g'
	headerTag    = 'h'
	nameTag      = 'n'
	readerTag    = 'r'
	settingsTag  = 's'
	tombstoneTag = 't'

	pieceBytes = 4 << 10
)

const timeout = 30 * time.Second

type storeTimeoutKey struct{}

// WithStoreTimeout shortens the waits for the store, in the reads and changes that are made under the context.
func WithStoreTimeout(ctx context.Context, limit time.Duration) context.Context {
	return context.WithValue(ctx, storeTimeoutKey{}, limit)
}

// GivenStoreTimeout returns what WithStoreTimeout was given, or zero.
func GivenStoreTimeout(ctx context.Context) time.Duration {
	limit, _ := ctx.Value(storeTimeoutKey{}).(time.Duration)
	return limit
}

// StoreTimeout returns how long one wait for the store may take.
func StoreTimeout(ctx context.Context) time.Duration {
	if limit := GivenStoreTimeout(ctx); limit > 0 {
		return min(limit, timeout)
	}
	return timeout
}

type header struct {
	Format    version.Cluster `json:"format"`
	Version   Version         `json:"version"`
	Accounts  Version         `json:"accounts"`
	Forgotten base.Timestamp  `json:"forgotten,omitempty"` // see State.Forgotten
}

// An Opener opens databases on this node.
type Opener interface {
	Open(context.Context, base.DatabaseID) (*txn.Manager, error)
}

// Local is the system database on the node that owns it. As a Store it tells nobody of a change; see Invalidator.
type Local struct {
	Opener Opener
	Pin    Pinner // needed only for a Change that has NamedLocks
}

// Read implements Store.
func (l Local) Read(ctx context.Context, since Version) (state *State, err error) {
	err = l.run(ctx, txn.Options{ReadOnly: true}, func(t *txn.Txn) error {
		h, err := readHeader(ctx, t, txn.Access{})
		if err == nil && h.Version != since {
			state, err = Decode(t.Scan(ctx, kv.Span{}, kv.Ascending, txn.Access{}))
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return state, nil
}

// Apply implements Store.
func (l Local) Apply(ctx context.Context, change Change) error {
	if change.NamedLocks != nil {
		return l.applyPinned(ctx, change)
	}
	return l.apply(ctx, change, nil)
}

func (l Local) apply(ctx context.Context, change Change, permit txn.Permit) error {
	opts := txn.Options{LockTimeout: timeout, Permit: func(context.Context) (txn.Permit, error) { return permit, nil }}
	return l.run(ctx, opts, func(t *txn.Txn) error {
		h, err := readHeader(ctx, t, txn.Access{Mode: txn.Update})
		if err != nil {
			return err
		}
		if err := applyVersion(ctx, t, &h, change.Finalise); err != nil {
			return err
		}
		if err := h.Format.Require(change.Needs(), "This change"); err != nil {
			return err
		}
		if err := checkSpellings(ctx, t, h, change); err != nil {
			return err
		}
		if err := applyNames(ctx, t, change); err != nil {
			return err
		}
		if err := change.checkDates(t.Wall()); err != nil {
			return err
		}
		if err := applyCluster(ctx, t, change.Cluster); err != nil {
			return err
		}
		if err := change.Globals.apply(ctx, t); err != nil {
			return err
		}
		if change.Accounts != nil {
			h.Accounts++
			if h.Accounts != change.Accounts.Version {
				return ErrStale
			}
			if err := writeAccounts(ctx, t, change.Accounts.Data); err != nil {
				return err
			}
		}
		h.Version++
		h.Forgotten = max(h.Forgotten, change.Forgotten)
		return t.Put(ctx, []byte{headerTag}, encode(h))
	})
}

// Barrier implements Store, for the databases that this node can open.
func (l Local) Barrier(ctx context.Context, id base.DatabaseID) (barrier txn.Barrier, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	// A database that has just lost its name is closed by the first statement to learn of that.
	for range 2 {
		var m *txn.Manager
		if m, err = l.Opener.Open(ctx, id); err == nil {
			barrier, err = m.Barrier(ctx)
		}
		if !errors.Is(err, base.ErrClosed) {
			break
		}
	}
	return barrier, err
}

func (l Local) run(ctx context.Context, opts txn.Options, work func(*txn.Txn) error) error {
	m, err := l.Opener.Open(ctx, base.SystemDatabase)
	if err == nil {
		opts.StoreTimeout = StoreTimeout(ctx)
		_, err = m.Run(ctx, opts, work)
	}
	if err != nil {
		return fmt.Errorf("system database: %w", err)
	}
	return nil
}

func readHeader(ctx context.Context, t *txn.Txn, access txn.Access) (header, error) {
	h := header{Format: version.Oldest}
	value, err := t.Get(ctx, []byte{headerTag}, access)
	if err == nil && value.Exists() {
		err = json.Unmarshal(value.Data(), &h)
	}
	if err == nil {
		err = version.Supported.CheckStore(h.Format)
	}
	return h, err
}

// Decode returns the state in a scan of the whole system database, which it closes.
func Decode(it kv.Iterator) (*State, error) {
	state := &State{Databases: map[string]Database{}, Settings: map[base.DatabaseID]Settings{}, Globals: map[string]string{}}
	defer it.Close()
	for it.Next() {
		var err error
		switch data := it.Value().Data(); it.Key()[0] {
		case accountsTag:
			state.Accounts.Data = append(state.Accounts.Data, data...)
		case clusterTag:
			err = json.Unmarshal(data, &state.Cluster)
		case formerTag:
			var f Former
			err = json.Unmarshal(data, &f)
			state.Formers = append(state.Formers, f)
		case globalTag:
			state.Globals[string(it.Key()[1:])] = string(data)
		case headerTag:
			var h header
			err = json.Unmarshal(data, &h)
			if err == nil && h.Format > version.Latest {
				return nil, version.Supported.CheckStore(h.Format)
			}
			state.Version, state.Accounts.Version, state.Finalised = h.Version, h.Accounts, h.Format
			state.Forgotten = h.Forgotten
		case nameTag:
			var d Database
			err = json.Unmarshal(data, &d)
			state.Databases[Fold(d.Name)] = d
		case settingsTag:
			var id base.DatabaseID
			var settings Settings
			copy(id[:], it.Key()[1:])
			err = json.Unmarshal(data, &settings)
			state.Settings[id] = settings
		case tombstoneTag:
			var dead Tombstone
			err = json.Unmarshal(data, &dead)
			state.Tombstones = append(state.Tombstones, dead)
		}
		if err != nil {
			return nil, fmt.Errorf("key %q: %w", it.Key(), err)
		}
	}
	return state, it.Err()
}

func applyNames(ctx context.Context, t *txn.Txn, change Change) error {
	for _, d := range change.Unlink {
		if err := swap(ctx, t, nameKey(d.Name), encode(d), nil); err != nil {
			return err
		}
	}
	for _, d := range change.Link {
		if err := swap(ctx, t, nameKey(d.Name), nil, encode(d)); err != nil {
			return err
		}
	}
	for _, dead := range change.Exhume {
		if err := swap(ctx, t, idKey(tombstoneTag, dead.ID), encode(dead), nil); err != nil {
			return err
		}
	}
	for _, dead := range change.Bury {
		if err := t.Put(ctx, idKey(tombstoneTag, dead.ID), encode(dead)); err != nil {
			return err
		}
	}
	for _, f := range change.Forget {
		if err := swap(ctx, t, formerKey(f), encode(f), nil); err != nil {
			return err
		}
	}
	for _, f := range change.Record {
		if err := swap(ctx, t, formerKey(f), nil, encode(f)); err != nil {
			return err
		}
	}
	for id, settings := range change.Expect {
		if err := swap(ctx, t, idKey(settingsTag, id), encodeSettings(settings), encodeSettings(settings)); err != nil {
			return err
		}
	}
	return applySettings(ctx, t, change.Configure)
}

func applySettings(ctx context.Context, t *txn.Txn, changed map[base.DatabaseID]Settings) (err error) {
	for id, settings := range changed {
		if settings == (Settings{}) {
			err = t.Delete(ctx, idKey(settingsTag, id))
		} else {
			err = t.Put(ctx, idKey(settingsTag, id), encode(settings))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func nameKey(name string) []byte                { return append([]byte{nameTag}, Fold(name)...) }
func idKey(tag byte, id base.DatabaseID) []byte { return append([]byte{tag}, id[:]...) }

func formerKey(f Former) []byte {
	return binary.BigEndian.AppendUint64(fmt.Appendf(nil, "%c%s\x00", formerTag, Fold(f.Name)), f.Turn)
}

// swap replaces an entry if it is old. Nil stands for no entry.
func swap(ctx context.Context, t *txn.Txn, key []byte, old, new kv.Value) error {
	switch value, err := t.Get(ctx, key, txn.Access{Mode: txn.Update}); {
	case err != nil:
		return err
	case !bytes.Equal(value, old):
		return ErrStale
	case new == nil:
		return t.Delete(ctx, key)
	default:
		return t.Put(ctx, key, new)
	}
}

func writeAccounts(ctx context.Context, t *txn.Txn, data []byte) error {
	if err := t.Clear(ctx, kv.Prefix([]byte{accountsTag})); err != nil {
		return err
	}
	var number uint32
	for piece := range slices.Chunk(data, pieceBytes) {
		if err := t.Put(ctx, binary.BigEndian.AppendUint32([]byte{accountsTag}, number), kv.NewValue(piece)); err != nil {
			return err
		}
		number++
	}
	return nil
}

// encodeSettings returns nil for those that need no entry.
func encodeSettings(settings Settings) kv.Value {
	if settings == (Settings{}) {
		return nil
	}
	return encode(settings)
}

func encode(v any) kv.Value {
	data, err := json.Marshal(v)
	if err != nil {
		panic(fmt.Sprintf("system: %v", err))
	}
	return kv.NewValue(data)
}
