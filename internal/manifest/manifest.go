// Package manifest keeps the chain of small objects that says what a database
// consists of and who may write it.
//
// Manifests are numbered from 1. Each is created only by someone who has read
// the one before, and none is ever deleted, so creating the next is a
// compare-and-swap on the whole database.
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
	"github.com/varvedb/varve/internal/codec"
	"github.com/varvedb/varve/internal/layout"
	"github.com/varvedb/varve/internal/ledger"
	"github.com/varvedb/varve/internal/wal"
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
	// Unfinished counts the takeovers begun since one last completed.
	Unfinished int `json:"unfinished,omitempty"`
	// LeaseDebt is the longest lease of an earlier epoch that nobody is known to
	// have waited out.
	LeaseDebt time.Duration `json:"leaseDebt,omitempty"`

	Checkpoint ledger.Checkpoint `json:"checkpoint"`
	// Archives are those not yet entered in the checkpoint's ledger, in order.
	Archives []base.ArchiveRef `json:"archives,omitempty"`
	// Archived is the last commit in any archive. It is not before Checkpoint.
	Archived base.Commit `json:"archived"`
	// Epochs are those whose slots may hold commits after Archived, in order.
	Epochs []wal.Epoch `json:"epochs,omitempty"`

	// Heat tells the next owner what to load first. It may be lost without harm.
	Heat HeatRef `json:"heat,omitzero"`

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

func (m *Manifest) clone() *Manifest {
	c := *m
	c.Ancestors, c.Archives, c.Epochs = slices.Clone(m.Ancestors), slices.Clone(m.Archives), slices.Clone(m.Epochs)
	c.Pins = slices.Clone(m.Pins)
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
	body, err := format.Open(data)
	if err != nil {
		return nil, err
	}
	// A field that we do not know would be dropped from the next manifest.
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	m := new(Manifest)
	err = decoder.Decode(m)
	if err != nil && strings.Contains(err.Error(), "unknown field") { // encoding/json has no type for this error
		return nil, fmt.Errorf("%w: %v", base.ErrNewerFormat, err)
	} else if err != nil {
		return nil, err
	}
	return m, m.check()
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
	var previous base.Epoch
	for _, e := range m.Epochs {
		switch {
		case e.Number <= previous || e.Number > m.Epoch:
			return fmt.Errorf("epoch %d is out of order", e.Number)
		case e.Window == 0 || e.Window > MaxWindow || e.Lease <= 0 || e.Lease > MaxLease:
			return fmt.Errorf("epoch %d has window %d and lease %v", e.Number, e.Window, e.Lease)
		case e.Ended && e.Last < e.Floor:
			return fmt.Errorf("epoch %d ends below its floor", e.Number)
		}
		previous = e.Number
	}
	return nil
}
