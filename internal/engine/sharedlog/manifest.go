// Package sharedlog runs the logs that a node's databases share. This is group
// commit across databases: one request to the store makes the commits of many durable.
//
// Package wal writes such a log's slots. This package keeps its manifests, and has
// a type for each party to the protocol in docs/shared-log.md: a Pool starts a node's
// logs and raises their floors, a Reader follows or ends the logs of other nodes, and
// a Collector deletes those that are finished or abandoned.
//
// Invariants:
//   - A log's state only moves forward: open, closed, ended, collected.
//   - Only the writer raises the floor, only while the log is open, and only past parts
//     that their members have archived.
//   - The first end that is recorded for a log is its end for ever.
//   - A quick log's end is recorded only once the main store holds its tail.
//   - Manifests and seals are never deleted.
package sharedlog

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/codec"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/engine/wal"
	"github.com/varvedb/varve/internal/objstore/logstore"
)

// Like a database's manifest, a log's is an envelope around JSON. An index entry is an empty envelope.
var (
	manifestFormat = codec.Format{Magic: "VLOG", Version: 1}
	indexFormat    = codec.Format{Magic: "VLIX", Version: 1}
)

// State is how far a log is on its way to being deleted. It only moves forward.
type State string

const (
	// Open lets the writer raise the floor.
	Open State = "open"
	// Closed freezes the floor, since the writer's next manifest will lose.
	Closed State = "closed"
	// Ended means that the log is sealed, directly after its Last slot.
	Ended State = "ended"
	// Collected means that every part is archived, so no reader needs a slot.
	Collected State = "collected"
)

var states = []State{Open, Closed, Ended, Collected}

// Manifest is the state of a shared log.
type Manifest struct {
	Log     base.DatabaseID `json:"log"`
	Number  uint64          `json:"number"`
	Nonce   string          `json:"nonce"`
	Written base.Timestamp  `json:"written"`
	Owner   string          `json:"owner,omitempty"` // the writer's address, for people to read

	State  State         `json:"state"`
	Window base.Slot     `json:"window"`
	Lease  time.Duration `json:"lease"`
	// Stores hold the slots of a quick log, and Adoption is that of the main store when the log began. They need version.Release050.
	Stores   logstore.Set `json:"stores,omitempty"`
	Adoption string       `json:"adoption,omitempty"`

	// The parts in the slots up to Floor are archived, and Parts is the last of them.
	Floor base.Slot `json:"floor"`
	Parts base.Seq  `json:"parts"`
	// Last is the last segment once the log has ended. Until then it is a slot that
	// the writer has won, after which the seals can start.
	Last base.Slot `json:"last"`
	// Members gives the last record up to the floor of each that is in the log, or has parts above the floor.
	Members []wal.Position `json:"members,omitempty"`
	// Departed gives the last record of each database's stays that are over, and wholly up to the floor.
	Departed map[base.DatabaseID]base.Seq `json:"departed,omitempty"`
	// Digest is nil unless the node that ends the log is to write one. It needs version.Release030.
	Digest *DigestPlan `json:"digest,omitempty"`

	ours bool // this process proposed it, and did not read it
}

// next returns a manifest to follow m.
func (m *Manifest) next(state State) *Manifest {
	next := *m
	next.Number, next.State = m.Number+1, state
	return &next
}

// epoch describes the log's slots as package wal does a database's.
func (m *Manifest) epoch() wal.Epoch {
	return wal.Epoch{Number: layout.SharedEpoch, Window: m.Window, Lease: m.Lease, Floor: m.Floor, Ended: m.over(), Last: m.Last}
}

// quick reports whether the log's slots are in log stores.
func (m *Manifest) quick() bool { return len(m.Stores) > 0 }

// over reports whether no segment can be added to the log.
func (m *Manifest) over() bool { return m.State == Ended || m.State == Collected }

// lastAtFloor returns a member's last record up to the floor, or zero. For a stay that is
// over it may be that of a later one, which a reader with a current manifest has too.
func (m *Manifest) lastAtFloor(member wal.Member) base.Seq {
	for _, p := range m.Members {
		if p.Member == member {
			return p.Last
		}
	}
	return m.Departed[member.DB]
}

// Encode returns the manifest as it is stored.
func (m *Manifest) Encode() []byte {
	if err := m.check(); err != nil {
		panic(fmt.Sprintf("manifest %d of shared log %v: %v", m.Number, m.Log, err))
	}
	body, err := json.Marshal(m)
	if err != nil {
		panic(err)
	}
	return codec.End(append(manifestFormat.Begin(len(body)), body...))
}

// DecodeManifest checks and decodes a log's manifest.
func DecodeManifest(data []byte) (*Manifest, error) {
	m := new(Manifest)
	if err := manifest.DecodeJSON(manifestFormat, data, m); err != nil {
		return nil, err
	}
	return m, m.check()
}

// CheckIndexEntry checks an entry of the index, which holds nothing.
func CheckIndexEntry(data []byte) error {
	_, err := indexFormat.Open(data)
	return err
}

func (m *Manifest) check() error {
	switch {
	case m.Number == 0 || m.Nonce == "":
		return errors.New("no number or no nonce")
	case !slices.Contains(states, m.State):
		return fmt.Errorf("unknown state %q", m.State)
	case m.Window == 0 || m.Window > manifest.MaxWindow || m.Lease <= 0 || m.Lease > manifest.MaxLease:
		return fmt.Errorf("has window %d and lease %v", m.Window, m.Lease)
	case len(m.Stores) > 1 && len(m.Stores) != 3:
		return fmt.Errorf("has %d log stores", len(m.Stores))
	case m.Last < m.Floor:
		return fmt.Errorf("ends at slot %d, below its floor at %d", m.Last, m.Floor)
	}
	return nil
}

// CheckFollows verifies that m may be the manifest after previous.
func (m *Manifest) CheckFollows(previous *Manifest) error {
	was, is := slices.Index(states, previous.State), slices.Index(states, m.State)
	switch {
	case m.Log != previous.Log || m.Number != previous.Number+1 || m.Window != previous.Window || m.Lease != previous.Lease:
		return fmt.Errorf("manifest %d of log %v cannot follow manifest %d of log %v", m.Number, m.Log, previous.Number, previous.Log)
	case !m.Stores.Equal(previous.Stores) || m.Adoption != previous.Adoption:
		return fmt.Errorf("the log has moved from stores %q to %q", previous.Stores, m.Stores)
	case is < was || is == was && m.State != Open:
		return fmt.Errorf("the log is %s after it was %s", m.State, previous.State)
	case m.Floor < previous.Floor || m.Parts < previous.Parts || m.Last < previous.Last:
		return fmt.Errorf("slots %d to %d follow slots %d to %d", m.Floor, m.Last, previous.Floor, previous.Last)
	case m.Floor != previous.Floor && m.State != Open && m.State != Collected:
		return fmt.Errorf("the floor of a log that is %s has moved", m.State)
	}
	return nil
}
