package wal

import (
	"errors"
	"time"

	"github.com/varvedb/varve/internal/objstore"
)

// StoreRef is a manifest's record of one log store.
type StoreRef struct {
	// Address is what LogStores.Open needs to reach the store. It holds no secret.
	Address string `json:"address"`
	// Marker names an object in the store that was created once, by one request. A store that
	// still shows its marker has not been emptied, and so has forgotten no segment and no seal.
	Marker string `json:"marker"`
}

// StoreSet is the log stores that a cluster has taken on.
type StoreSet struct {
	// Stores has three, or one that spans zones. It is empty if logs belong in the main store.
	Stores []StoreRef
	// SegmentCost is the price of one segment in all of the stores, with the reads of their
	// markers, as a multiple of the price of a write to the main store. Zero stands for that of S3 Express One Zone.
	SegmentCost float64
}

// LogStores is a node's view of its cluster's log stores. It is safe for concurrent use, and no method waits.
type LogStores interface {
	// Current returns the stores for new logs, and a channel that is closed when those have changed.
	// It may be out of date. It must name no store before the cluster is at version.Release050.
	Current() (_ StoreSet, changed <-chan struct{})
	// Adoption identifies this copy of the main store. It must never be out of date: a node seals and deletes
	// the logs that were started under the same adoption, and only reads the others, which belong to the original.
	Adoption() string
	// Open returns the client of a store that a manifest names, which may be one that the cluster has since given up.
	Open(StoreRef) (*objstore.Client, error)
	// Note takes in how a store has dealt with a segment, and how long its create took. The error is nil, or
	// ErrNoMarker, or why the store did not take the segment.
	Note(_ StoreRef, took time.Duration, _ error)
}

// ErrNoMarker says that a log store has been emptied, unless the 404 was a stale one.
var ErrNoMarker = errors.New("its marker is missing, as if it had been emptied")

// ErrLogStores marks the failure of work that needs more log stores than are answering. It is worth trying again.
var ErrLogStores = errors.New("too few log stores are available")
