package server_test

import (
	"testing"

	"github.com/varvedb/varve/internal/cluster/address"
	"github.com/varvedb/varve/internal/lab/simstore"
)

func TestKnownBugTheOriginalStartsBesideAnAdoptedCopyAtItsLastOwnersAddress(t *testing.T) {
	// Shows as: --store is a copy
	original := simstore.NewMemory()
	owner := mustStartOn(t, original, ownHost)
	owner.Close()
	copied := copyOf(t, original, "probe")
	if _, _, err := address.Adopt(t.Context(), copied, false); err != nil {
		t.Fatal(err)
	}
	mustStartOn(t, copied, owner.HTTPAddr.String())
	mustStartOn(t, original, "127.0.0.1:0")
}

func TestKnownBugAnAdoptionOutlastsAStaleListing(t *testing.T) {
	// Shows as: --store is a copy
	original := simstore.NewMemory()
	owner := mustStartOn(t, original, ownHost)
	owner.Close()
	copied := &hidesClaims{Bucket: copyOf(t, original, "probe")}
	mustStartOn(t, original, owner.HTTPAddr.String())
	mustServeOnceAdopted(t, copied)
}
