// Package address keeps nodes off a bucket that has been copied or moved, until an operator says that this is meant.
//
// The bucket records the addresses by which it is served. A copy has the record too, but is at none of them.
// One bucket may have many addresses, such as an endpoint in each zone, so a node adds its own if it can prove that
// it leads to the same bucket as one on record. As in package kin, the proof is a contest for one new name.
package address

import (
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

// record has the number zero if the bucket has none, and no addresses if it is corrupt.
type record struct {
	number    uint64
	addresses []string
}

func recordName(number uint64) string { return fmt.Sprintf("%s%016x", Prefix, ^number) }

// Decode returns the addresses in a record.
func Decode(object []byte) (addresses []string, _ error) {
	body, err := format.Open(object)
	if err != nil {
		return nil, err
	}
	err = json.Unmarshal(body, &addresses)
	return addresses, err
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
			known = found
		} else if errors.Is(err, objstore.ErrNotFound) {
			return known, nil
		} else {
			return known, err
		}
	}
}

func (r *record) decode(object []byte) (err error) {
	r.addresses, err = Decode(object)
	return err
}

// follow tries to create the record after r, and returns whichever has that number.
func (r record) follow(ctx context.Context, store *objstore.Client, addresses []string) (_ record, won bool, _ error) {
	addresses = addresses[max(len(addresses)-maxAddresses, 0):]
	body, _ := json.Marshal(addresses)
	next := record{r.number + 1, addresses}
	rival := record{number: next.number}
	switch err := store.Create(ctx, recordName(next.number), codec.End(append(format.Begin(len(body)), body...)), rival.decode); {
	case err == nil:
		return next, true, nil
	case errors.Is(err, objstore.ErrExists) || base.IsCorruption(err):
		return rival, false, nil
	default:
		return r, false, err
	}
}
