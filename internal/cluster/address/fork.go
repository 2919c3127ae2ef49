package address

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/codec"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/objstore"
)

// An adopted copy may be older than its original. Its databases then use commit numbers again that the original
// has given to other commits. So each adoption records a fork: how far each database had got in the copy.

const forkPrefix = "system/fork/"

var forkFormat = codec.Format{Magic: "VFRK", Version: 1}

// Fork is where an adopted bucket's history may have parted from that of its original.
type Fork struct {
	Nonce [8]byte `json:"-"`
	// Shared has, for each database, a commit up to which the two histories are surely the same. It is found by listings,
	// and leaves out the unarchived log of an owner that crashed. Either can only make it too early, which is safe.
	Shared map[base.DatabaseID]base.Seq `json:"shared"`
}

// DecodeFork returns what the object of a fork holds.
func DecodeFork(object []byte) (f Fork, _ error) {
	err := manifest.DecodeJSON(forkFormat, object, &f)
	return f, err
}

// storeFork records the present end of every database, and returns the name for Contents.Forks.
func storeFork(ctx context.Context, store *objstore.Client) (string, error) {
	fork := Fork{Shared: map[base.DatabaseID]base.Seq{}}
	rand.Read(fork.Nonce[:])
	var mu sync.Mutex
	walks, walking := errgroup.WithContext(ctx)
	for firstDigit := range 16 {
		walks.Go(func() error {
			return eachManifest(walking, store, fmt.Sprintf("%x", firstDigit), func(m *manifest.Manifest) {
				mu.Lock()
				defer mu.Unlock()
				fork.Shared[m.DB] = m.Archived.Seq
			})
		})
	}
	if err := walks.Wait(); err != nil {
		return "", err
	}
	name := hex.EncodeToString(fork.Nonce[:])
	body, _ := json.Marshal(fork) // which cannot fail
	return name, store.Create(ctx, forkPrefix+name, codec.End(append(forkFormat.Begin(len(body)), body...)), nil)
}

// eachManifest visits, from many goroutines, a recent manifest of each database whose ID has a prefix.
// It passes over one that is corrupt or purged.
func eachManifest(ctx context.Context, store *objstore.Client, prefix string, visit func(*manifest.Manifest)) error {
	const parallelReads = 16
	var reads errgroup.Group
	reads.SetLimit(parallelReads)
	var previous string
	err := store.Walk(ctx, prefix, func(page []objstore.Entry) (string, error) {
		for _, e := range page {
			var id base.DatabaseID
			folder, _, _ := strings.Cut(e.Name, "/")
			if folder == previous {
				continue
			}
			previous = folder
			if id.UnmarshalText([]byte(folder)) != nil {
				continue
			}
			reads.Go(func() error {
				m, err := listedManifest(ctx, store, id)
				if m != nil && !m.Purged {
					visit(m)
				}
				return err
			})
		}
		return max(previous+"/~", page[len(page)-1].Name), nil // after all the objects in that folder
	})
	return errors.Join(err, reads.Wait())
}

// listedManifest returns nil if the store shows no manifest of a database that can be read.
func listedManifest(ctx context.Context, store *objstore.Client, id base.DatabaseID) (*manifest.Manifest, error) {
	entries, err := store.List(ctx, layout.ManifestPrefix(id), "", 1)
	if err != nil || len(entries) == 0 {
		return nil, err
	}
	number, _ := layout.ParseManifest(id, entries[0].Name)
	m, err := manifest.Read(ctx, store, id, max(number, 1))
	if base.IsCorruption(err) {
		return nil, nil // whoever opens the database reports that
	} else if err != nil {
		return nil, err
	}
	return m, nil
}

// ForkReader reads a bucket's forks for a node. It does so only once, since a bucket is adopted while no node serves it.
type ForkReader struct {
	Store *objstore.Client
	known atomic.Pointer[[]Fork]
}

// Read returns the forks, oldest first.
func (f *ForkReader) Read(ctx context.Context) ([]Fork, error) {
	if known := f.known.Load(); known != nil {
		return *known, nil
	}
	r, err := provedNewest(ctx, f.Store)
	if err != nil {
		return nil, err
	}
	forks, err := r.readForks(ctx, f.Store)
	if err == nil {
		f.known.Store(&forks)
	}
	return forks, err
}

// Adoption names the last fork, and is empty if there is none. It changes exactly when the bucket is adopted in its own right.
func (f *ForkReader) Adoption(ctx context.Context) (string, error) {
	forks, err := f.Read(ctx)
	if len(forks) == 0 {
		return "", err
	}
	return hex.EncodeToString(forks[len(forks)-1].Nonce[:]), nil
}

// SeenAdoption is ForkReader.Adoption for a program that writes nothing. It may be stale, so it must not be used to end a log.
func SeenAdoption(ctx context.Context, store *objstore.Client) (string, error) {
	r, err := newest(ctx, store, record{})
	if len(r.Forks) == 0 {
		return "", err
	}
	return r.Forks[len(r.Forks)-1], err
}

// provedNewest repeats the newest record, since only a create shows that the store hides no later one.
func provedNewest(ctx context.Context, store *objstore.Client) (record, error) {
	r, err := newest(ctx, store, record{})
	for won := false; !won && err == nil; {
		if err = r.checkWhole(); err == nil {
			r, won, err = r.follow(ctx, store, r.Addresses)
		}
	}
	return r, err
}

func (r record) readForks(ctx context.Context, store *objstore.Client) ([]Fork, error) {
	forks := make([]Fork, len(r.Forks))
	for i, name := range r.Forks {
		_, err := store.Read(ctx, forkPrefix+name, objstore.Range{}, func(object []byte) (err error) {
			forks[i], err = DecodeFork(object)
			return err
		})
		if err != nil {
			return nil, err
		}
		nonce, _ := hex.DecodeString(name)
		copy(forks[i].Nonce[:], nonce)
	}
	return forks, nil
}
