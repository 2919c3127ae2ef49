// Package logstore is how a node reaches the stores of a quick log.
//
// A log store holds only slots and seals. It answers in milliseconds, but it is in one zone, so it may be cut off or
// destroyed, or come back empty. An emptied store has forgotten its seals, and accepts creates that it should refuse.
// To tell it from a whole one, each store is given a marker when the cluster takes it on. This is an object with a random name,
// which is created by one request and never again. Whoever reads the marker knows that the store had not been emptied before that read.
//
// The protocol that uses the markers is in package wal. See also journal/quick-log.md.
package logstore

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/base/codec"
	"github.com/varvedb/varve/internal/objstore"
)

// ErrMarkerGone means that a store answered 404 for its marker. It has probably been emptied, but a 404 decides nothing.
var ErrMarkerGone = errors.New("its marker is gone, so it may have been emptied")

// MarkerPrefix is where a log store's markers are.
const MarkerPrefix = "marker/"

const (
	markerTries = 8
	markerPause = 250 * time.Millisecond
)

var markerFormat = codec.Format{Magic: "VMRK", Version: 1}

// Ref names a log store from when it is taken on until it is emptied. If it is then taken on again, it gets another marker.
type Ref struct {
	URL    string `json:"url"`
	Marker string `json:"marker"` // the object's name
}

// Set is the stores of one log: three, or one that spans zones. It is empty for a log in the main store. A Set is never modified.
type Set []Ref

// Equal reports whether two sets have the same stores and markers, in the same order.
func (s Set) Equal(other Set) bool { return slices.Equal(s, other) }

// URLs returns where the stores are.
func (s Set) URLs() []string {
	urls := make([]string, len(s))
	for i, ref := range s {
		urls[i] = ref.URL
	}
	return urls
}

// String returns the stores as --log-stores takes them.
func (s Set) String() string { return strings.Join(s.URLs(), ",") }

// Store is a log store as one node reaches it.
type Store struct {
	Ref
	// Client is this store's alone, so that a dead store fills no other's lanes.
	Client *objstore.Client

	markerGone atomic.Bool // at the last read that was answered
}

// ReadMarker sends exactly one request. It returns nil if the store has shown the marker, and ErrMarkerGone after a 404.
// Any other error says nothing, and the caller may ask again.
func (s *Store) ReadMarker(ctx context.Context) error {
	object, err := s.Client.GetOnce(ctx, s.Marker)
	switch {
	case errors.Is(err, objstore.ErrNotFound):
		s.markerGone.Store(true)
		err = ErrMarkerGone
	case err != nil:
	case !bytes.Equal(object, MarkerObject(s.Marker)):
		err = errors.New("its marker was damaged")
	default:
		s.markerGone.Store(false)
		return nil
	}
	return fmt.Errorf("log store %s: %w", s.URL, err)
}

// MarkerGone reports whether the last read of the marker that was answered got a 404.
func (s *Store) MarkerGone() bool { return s.markerGone.Load() }

// MarkerObject returns what the marker of some name holds.
func MarkerObject(name string) []byte {
	return codec.End(append(markerFormat.Begin(len(name)), name...))
}

// MarkerName checks a marker, and returns the name that it holds.
func MarkerName(object []byte) (string, error) {
	name, err := markerFormat.Open(object)
	return string(name), err
}

func newMarkerName() string { return MarkerPrefix + rand.Text() }

// createOnce creates a marker, and tries each name only once. A create that failed may land at any time, even
// after the store has been emptied, and would then bring back a marker that should be gone.
func createOnce(ctx context.Context, store *objstore.Client, newName func() string) (name string, err error) {
	for range markerTries {
		name = newName()
		if err = store.CreateOnce(ctx, name, MarkerObject(name)); err == nil {
			return name, nil
		}
		if errors.Is(err, objstore.ErrRejected) || clock.Sleep(ctx, markerPause) != nil {
			break
		}
	}
	return "", err
}
