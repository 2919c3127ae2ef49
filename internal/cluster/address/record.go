// Package address keeps nodes off a bucket that has been copied or moved, until an operator says that this is meant.
//
// The bucket records the addresses by which it is served. A copy has the record too, but is at none of them.
// One bucket may have many addresses, such as an endpoint in each zone, so a node adds its own if it can prove that
// it leads to the same bucket as one on record. As in package kin, the proof is a contest for one new name.
package address

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/codec"
	"github.com/varvedb/varve/internal/objstore"
)

const (
	// Prefix is where the records are. They are numbered like manifests, and only the newest counts.
	Prefix = "system/address/"
	// maxAddresses is more than the nodes of a cluster. To forget the oldest only costs another proof.
	maxAddresses = 4096
)

var format = codec.Format{Magic: "VADR", Version: 1}

// Contents is what a record holds.
type Contents struct {
	Addresses []string `json:"addresses"`
	// Adopted is the system database's epoch when the bucket was last adopted in its own right. Who had it until then has no say.
	Adopted base.Epoch `json:"adopted,omitempty"`
	// Forks names the Fork of each such adoption, oldest first.
	Forks []string `json:"forks,omitempty"`
}

// record has the number zero if the bucket has none.
type record struct {
	Contents
	number  uint64
	corrupt bool
}

func recordName(number uint64) string { return fmt.Sprintf("%s%016x", Prefix, ^number) }

// Decode returns what a record holds.
func Decode(object []byte) (c Contents, _ error) {
	body, err := format.Open(object)
	if err != nil {
		return c, err
	}
	err = json.Unmarshal(body, &c)
	return c, err
}

// Check reads the newest record that the store shows, and its forks. If one is corrupt, it returns a *base.CorruptionError.
func Check(ctx context.Context, store *objstore.Client) error {
	r, err := newest(ctx, store, record{})
	if err = cmp.Or(err, r.checkWhole()); err == nil {
		_, err = r.readForks(ctx, store)
	}
	return err
}

func (r record) checkWhole() error {
	if r.corrupt {
		return &base.CorruptionError{Object: recordName(r.number), Err: errors.New(`no node can start until it is put back, or "varve adopt" replaces it`)}
	}
	return nil
}

// newest returns the last record that the store shows, or known if it shows none later. It may be stale.
func newest(ctx context.Context, store *objstore.Client, known record) (record, error) {
	entries, err := store.List(ctx, Prefix, "", 1)
	if err != nil {
		return known, err
	}
	next, read := known.number+1, store.Peek
	for _, e := range entries {
		if countdown, err := strconv.ParseUint(strings.TrimPrefix(e.Name, Prefix), 16, 64); err == nil && ^countdown >= next {
			next, read = ^countdown, store.Read
		}
	}
	for ; ; next, read = next+1, store.Peek {
		found := record{number: next}
		_, err := read(ctx, recordName(next), objstore.Range{}, found.decode)
		if err == nil || base.IsCorruption(err) {
			found.corrupt = err != nil
			known = found
		} else if errors.Is(err, objstore.ErrNotFound) {
			return known, nil
		} else {
			return known, err
		}
	}
}

func (r *record) decode(object []byte) (err error) {
	r.Contents, err = Decode(object)
	return err
}

// follow tries to create the record after r, with other addresses, and returns whichever has that number.
func (r record) follow(ctx context.Context, store *objstore.Client, addresses []string) (_ record, won bool, _ error) {
	next := record{number: r.number + 1, Contents: Contents{addresses[max(len(addresses)-maxAddresses, 0):], r.Adopted, r.Forks}}
	body, _ := json.Marshal(next.Contents)
	rival := record{number: next.number}
	switch err := store.Create(ctx, recordName(next.number), codec.End(append(format.Begin(len(body)), body...)), rival.decode); {
	case err == nil:
		return next, true, nil
	case errors.Is(err, objstore.ErrExists) || base.IsCorruption(err):
		rival.corrupt = base.IsCorruption(err)
		return rival, false, nil
	default:
		return r, false, err
	}
}
