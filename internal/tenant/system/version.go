package system

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/txn"
)

// The cluster version is the header's Format. Release 0.1.0 refuses any but 1, so it
// cannot serve a store that has been finalised, even when it is the only node.
//
// No node acts on the store without a copy of the State, and it is on the list of readers
// before it reads one. The transaction that raises the cluster version reads that list, and
// the one that adds a reader reads the cluster version. So either the finalisation
// sees an older node and fails, or that node sees the finalisation and is refused.

// ClusterVersion returns the highest cluster version that has been finalised.
func (s *State) ClusterVersion() version.Cluster { return max(s.Finalised, version.Initial) }

// Active reports whether c has been finalised.
func (s *State) Active(c version.Cluster) bool { return s.ClusterVersion() >= c }

// Needs returns the cluster version that the store must be at once the change is made. The
// owner of the system database must support it, or it would ignore the fields that it does
// not know, and report success.
func (c Change) Needs() version.Cluster {
	if c.Idle != nil || c.Policy != nil || c.Cluster != nil && c.Cluster.New.LogStores.Chosen {
		return version.Release050
	}
	isNew := len(c.AccountRows)+len(c.Rests)+len(c.Backups) > 0
	for _, settings := range c.Configure {
		isNew = isNew || settings.Replicas != 0
	}
	if isNew {
		return max(c.Finalise, version.Release030)
	}
	return max(c.Finalise, version.Initial)
}

// Versions returns the cluster versions that a reader's build supports.
func (r Reader) Versions() version.Range { return version.RangeOf(string(r)) }

// applyVersion sets the cluster version in the header that a change is about to write.
func applyVersion(ctx context.Context, t *txn.Txn, h *header, target version.Cluster) error {
	isNew := h.Version == 0
	if !isNew && target <= h.Format {
		return nil
	}
	if err := version.Supported.CheckStore(max(target, h.Format)); err != nil {
		return err
	}
	listed, err := scanReaders(ctx, t)
	if err != nil {
		return err
	}
	if isNew { // it starts finalised, unless an older node is starting on it too
		h.Format = version.Latest
		for _, r := range listed {
			h.Format = min(h.Format, r.Versions().Latest)
		}
		return nil
	}
	older := slices.DeleteFunc(listed, func(r Reader) bool { return r.Versions().Latest >= target })
	if len(older) > 0 {
		return fmt.Errorf("%w: %s. One that was killed counts for %v after it last read the system database",
			version.ErrOlderNode, describeReaders(older), CopyLife)
	}
	h.Format = target
	return nil
}

func describeReaders(readers []Reader) string {
	var names []string
	for _, r := range readers {
		_, address, inCluster := strings.Cut(string(r), "@")
		if !inCluster {
			address = "one that served alone"
		}
		names = append(names, fmt.Sprintf("%s (%v)", address, r.Versions()))
	}
	return strings.Join(names, ", ")
}

// checkReader refuses a reader whose build cannot serve the store.
func checkReader(ctx context.Context, t *txn.Txn, reader Reader) error {
	h, err := readHeader(ctx, t, txn.Access{Mode: txn.Update})
	if err != nil || h.Version == 0 {
		return err
	}
	return reader.Versions().CheckServes(h.Format)
}

// removeOlder removes the readers that would hold up a finalisation, if their copies
// are too old to use and they are members no longer.
func (h *Invalidator) removeOlder(ctx context.Context, r *readerList, target version.Cluster) {
	r.remove(ctx, func(reader Reader, age time.Duration) bool {
		return reader.Versions().Latest < target && age > CopyLife && !h.Audience.Expects(reader)
	})
	if target == 0 || r.listing.Acquire(ctx, wholeListing) != nil {
		return
	}
	defer r.listing.Release(wholeListing)
	// One whose removal was not stored, as when its successor is refused by a store that has yet to be migrated, would count for ever.
	listed, _ := r.local.readers(ctx) // if this fails, so does the finalisation, and it is tried again
	if left := slices.DeleteFunc(listed, r.has); len(left) > 0 {
		r.local.editReaders(ctx, "", left)
	}
}
