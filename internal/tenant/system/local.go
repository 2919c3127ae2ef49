package system

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/txn"
)

// The first byte of a key says what it holds:
//
//	'a' | piece uint32   a piece of Accounts.Data
//	'b' | store          a time, as JSON: see BackupsChange
//	'c'                  ClusterSettings, as JSON
//	'd' | id             Idle, as JSON
//	'f' | folded name | 0 | turn uint64   Former, as JSON
//	'g' | name           a global variable's value, as text
//	'h'                  header, as JSON
//	'i' | id             Rest, as JSON
//	'l' | version uint64 | key   empty: that version wrote that key
//	'n' | folded name    Database, as JSON
//	'p'                  BackupPolicy, as JSON
//	'r' | Reader         empty
//	's' | id             Settings, as JSON
//	't' | id             Tombstone, as JSON
//	'u' | key            a row of Accounts
const (
	wholeAccountsTag = 'a'
	backupTag        = 'b'
	clusterTag       = 'c'
	idleTag          = 'd'
	formerTag        = 'f'
	globalTag        = 'g'
	headerTag        = 'h'
	restTag          = 'i'
	logTag           = 'l'
	nameTag          = 'n'
	policyTag        = 'p'
	readerTag        = 'r'
	settingsTag      = 's'
	tombstoneTag     = 't'
	accountTag       = 'u'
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

	trying func(Version) // if it is not nil, it hears of each version before that can commit
}

// Read implements Store.
func (l Local) Read(ctx context.Context, at Position) (delta *Delta, err error) {
	err = l.run(ctx, txn.Options{ReadOnly: true}, func(t *txn.Txn) error {
		h, err := readHeader(ctx, t, txn.Access{})
		if err == nil {
			delta, err = readDelta(ctx, t, at, h.Version)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return delta, nil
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
		w := &writer{txn: t}
		// The header comes last. Every change locks it, and the other parts may have to wait for pages.
		for _, part := range []func(context.Context, *writer, Change) error{checkGranted, applyNames, applyCluster, applyGlobals, applyAccounts, applyRests, applyIdle, applyBackups, applyPolicy, oweRounds, applyHeader} {
			if err := part(ctx, w, change); err != nil {
				return err
			}
		}
		err := change.checkDates(t.Wall())
		if err == nil && l.trying != nil && !change.isAdvice() {
			l.trying(w.version)
		}
		return err
	})
}

// applyHeader gives the change its version.
func applyHeader(ctx context.Context, w *writer, change Change) error {
	h, err := readHeader(ctx, w.txn, txn.Access{Mode: txn.Update})
	if err != nil {
		return err
	}
	if err := applyVersion(ctx, w.txn, &h, change.Finalise); err != nil {
		return err
	}
	if err := h.Format.Require(change.Needs(), "This change"); err != nil {
		return err
	}
	if change.AccountsSeen != 0 && change.AccountsSeen != h.Accounts || change.Accounts != nil && change.Accounts.Version != h.Accounts+1 {
		return ErrStale
	}
	h.Version++
	if change.changesAccounts() {
		h.Accounts++
	}
	w.version, h.Forgotten = h.Version, max(h.Forgotten, change.Forgotten)
	if err := w.set(ctx, []byte{headerTag}, encode(h)); err != nil {
		return err
	} else if change.Accounts != nil {
		return change.Accounts.writeWhole(ctx, w.txn)
	}
	return w.log(ctx)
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

func applyNames(ctx context.Context, w *writer, change Change) error {
	for _, d := range change.Unlink {
		if err := w.swap(ctx, nameKey(d.Name), encode(d), nil); err != nil {
			return err
		}
	}
	for _, d := range change.Link {
		if err := w.swap(ctx, nameKey(d.Name), nil, encode(d)); err != nil {
			return err
		}
	}
	for _, dead := range change.Exhume {
		if err := w.swap(ctx, idKey(tombstoneTag, dead.ID), encode(dead), nil); err != nil {
			return err
		}
	}
	for _, dead := range change.Bury {
		if err := w.set(ctx, idKey(tombstoneTag, dead.ID), encode(dead)); err != nil {
			return err
		}
	}
	for _, f := range change.Forget {
		if err := w.swap(ctx, formerKey(f), encode(f), nil); err != nil {
			return err
		}
	}
	for _, f := range change.Record {
		if err := w.swap(ctx, formerKey(f), nil, encode(f)); err != nil {
			return err
		}
	}
	for id, settings := range change.Expect {
		if err := w.swap(ctx, idKey(settingsTag, id), encodeSettings(settings), encodeSettings(settings)); err != nil {
			return err
		}
	}
	for id, settings := range change.Configure {
		if err := w.set(ctx, idKey(settingsTag, id), encodeSettings(settings)); err != nil {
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
