// Package manifest keeps the chain of small objects that says what a database
// consists of and who may write it.
//
// Manifests are numbered from 1. Each is created only by someone who has read
// the one before, and none is ever deleted, so creating the next is a
// compare-and-swap on the whole database.
//
// Invariants, from each manifest to the next:
//   - The epoch, the horizon, the last archived commit and the checkpoint never go back.
//   - A listed epoch keeps its window and its lease, and its floor never falls. Once it
//     has ended, its last slot is fixed.
//   - No manifest follows one that has purged the database.
package manifest

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/codec"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/ledger"
	"github.com/varvedb/varve/internal/engine/pack"
	"github.com/varvedb/varve/internal/engine/wal"
)

// A manifest is an envelope around JSON: it is small, written rarely, and the
// first thing that a person reads when something has gone wrong. Its version
// also covers the ledger's rows. Version 1 did not count spilled log.
var format = codec.Format{Magic: "VMAN", Version: 2, Oldest: 1}

// Manifest is the state of a database: Checkpoint, then the records in
// Archives after it, then those in the slots of Epochs.
type Manifest struct {
	layout.Lineage
	Number uint64 `json:"number"`
	// Nonce makes every manifest unique. Without it, two successors could send
	// equal claims and each take the winner for its own.
	Nonce   string         `json:"nonce"`
	Written base.Timestamp `json:"written"`

	// Epoch is the newest epoch, and Owner the address of the node that claimed it.
	Epoch base.Epoch `json:"epoch"`
	Owner string     `json:"owner,omitempty"`
	// Unfinished counts the takeovers begun since one last completed. It is also 1 in a release
	// that may have left a client relying on a lock, since a takeover includes waiting that out.
	Unfinished int `json:"unfinished,omitempty"`
	// LeaseDebt is the longest lease of an earlier epoch that nobody is known to
	// have waited out. That of a stay in a shared log is owed for as long as it is in Epochs.
	LeaseDebt time.Duration `json:"leaseDebt,omitempty"`

	Checkpoint ledger.Checkpoint `json:"checkpoint"`
	// Archives are those not yet entered in the checkpoint's ledger, in order.
	Archives []base.ArchiveRef `json:"archives,omitempty"`
	// Archived is the last commit in any archive. It is not before Checkpoint.
	Archived base.Commit `json:"archived"`
	// Epochs are those whose slots may hold commits after Archived, in order.
	// An epoch whose writer has changed logs has an entry for each stay.
	Epochs []wal.Epoch `json:"epochs,omitempty"`

	// Heat tells the next owner what to load first. It may be lost without harm.
	Heat HeatRef `json:"heat,omitzero"`
	// Lost are the corrupt pages that restores should make anew. They are only advice. A list of keys would
	// be easier to use, but manifests outlast the erasure of their database.
	Lost []pack.Pointer `json:"lost,omitempty"`
	// IdleBefore, unless it is zero, is a commit that nobody may make before telling the system database: see MarkIdle.
	IdleBefore base.Seq `json:"idleBefore,omitempty"`
	// Origin is nil unless the database is being recovered. It is replaced, and never modified.
	Origin *Origin `json:"origin,omitempty"`

	History
}

// HeatRef points to a heat map. The zero HeatRef is none.
type HeatRef struct {
	ID  base.ObjectID `json:"id"`
	Sum uint64        `json:"sum"`
}

// Released reports whether the last writer handed the database over cleanly, so
// that there is nothing to seal and no lease to wait for.
func (m *Manifest) Released() bool { return len(m.Epochs) == 0 && m.LeaseDebt == 0 }

// Find returns an epoch's entry for a stay, or nil if that is not listed. The zero Stay is the database's own log.
func (m *Manifest) Find(epoch base.Epoch, stay wal.Stay) *wal.Epoch {
	for i, e := range m.Epochs {
		if e.Number == epoch && e.Stay == stay {
			return &m.Epochs[i]
		}
	}
	return nil
}

func (m *Manifest) clone() *Manifest {
	c := *m
	c.Ancestors, c.Archives, c.Epochs = slices.Clone(m.Ancestors), slices.Clone(m.Archives), slices.Clone(m.Epochs)
	c.Pins, c.Jobs, c.Doubts = slices.Clone(m.Pins), slices.Clone(m.Jobs), slices.Clone(m.Doubts)
	c.Lost, c.Backups = slices.Clone(m.Lost), slices.Clone(m.Backups)
	return &c
}

// Encode returns the manifest as it is stored.
func (m *Manifest) Encode() []byte {
	if err := m.check(); err != nil {
		panic(fmt.Sprintf("manifest %d of %v: %v", m.Number, m.DB, err))
	}
	body, err := json.Marshal(m)
	if err != nil {
		panic(err)
	}
	return codec.End(append(format.Begin(len(body)), body...))
}

// Decode checks and decodes a manifest.
func Decode(data []byte) (*Manifest, error) {
	m := new(Manifest)
	if err := DecodeJSON(format, data, m); err != nil {
		return nil, err
	}
	return m, m.check()
}

// DecodeJSON opens an envelope around JSON. It refuses a field that it does not know,
// since that would be dropped from the next manifest.
func DecodeJSON(f codec.Format, data []byte, into any) error {
	body, err := f.Open(data)
	if err != nil {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	err = decoder.Decode(into)
	if err != nil && strings.Contains(err.Error(), "unknown field") { // encoding/json has no type for this error
		return fmt.Errorf("%w: %v", base.ErrNewerFormat, err)
	}
	return err
}

// Bounds on an epoch, so that no manifest can ask a successor for endless work.
const (
	MaxWindow = 1024
	MaxLease  = time.Hour
)

func (m *Manifest) check() error {
	if m.Number == 0 || m.Nonce == "" {
		return errors.New("no number or no nonce")
	}
	if m.Purged && (len(m.Pins) > 0 || !m.Released()) {
		return errors.New("purged while in use")
	}
	covered := m.Checkpoint.Commit.Seq
	for _, a := range m.Archives {
		if a.First.Seq > covered+1 {
			return fmt.Errorf("no archive holds commit %d", covered+1)
		}
		covered = max(covered, a.Last.Seq)
	}
	if covered != m.Archived.Seq {
		return fmt.Errorf("checkpoint and archives reach commit %d, not %d", covered, m.Archived.Seq)
	}
	return m.checkEpochs()
}

func (m *Manifest) checkEpochs() error {
	var previous wal.Epoch
	for i, e := range m.Epochs {
		switch {
		case e.Number == 0 || e.Number < previous.Number || e.Number > m.Epoch || e.Number == previous.Number && !previous.Left:
			return fmt.Errorf("epoch %d is out of order", e.Number)
		case m.Find(e.Number, e.Stay) != &m.Epochs[i]:
			return fmt.Errorf("epoch %d has stay %v twice", e.Number, e.Stay)
		case e.Stay.Shared() && (e.Floor != 0 || e.Ended):
			return fmt.Errorf("epoch %d has a floor or an end in a shared log", e.Number)
		case e.Window == 0 || e.Window > MaxWindow || e.Lease <= 0 || e.Lease > MaxLease:
			return fmt.Errorf("epoch %d has window %d and lease %v", e.Number, e.Window, e.Lease)
		case e.Ended && e.Last < e.Floor:
			return fmt.Errorf("epoch %d ends below its floor", e.Number)
		}
		previous = e
	}
	return nil
}
