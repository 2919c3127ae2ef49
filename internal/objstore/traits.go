package objstore

import (
	"context"
	"errors"
	"fmt"
)

// This file has what some Buckets can do or tell, beyond their four requests.

// ErrZonal means that a bucket is in one zone, and so is fit only to be one of three log stores.
var ErrZonal = errors.New("the bucket is in one zone, and would be lost with it")

// ZoneOf returns the zone of a Bucket that is known to be in only one, and otherwise "".
func ZoneOf(b Bucket) string {
	if z, ok := b.(interface{ Zone() string }); ok {
		return z.Zone()
	}
	return ""
}

// RefuseZonal returns ErrZonal for a Bucket that is known to be in one zone.
func RefuseZonal(b Bucket) error {
	if zone := ZoneOf(b); zone != "" {
		return fmt.Errorf("%w (%s): it can only be one of three --log-stores", ErrZonal, zone)
	}
	return nil
}

// FolderLister is a Bucket that can be listed even if its store knows no order and no start-after.
type FolderLister interface {
	// ListFolder returns all the objects under a prefix that is empty or ends in a slash, in any order.
	ListFolder(ctx context.Context, folder string) ([]Entry, error)
}

// Configured is a Bucket that can read those of its store's settings that bear on what is kept.
type Configured interface {
	// ExpiryRules names the lifecycle rules that would delete any of the Bucket's objects.
	ExpiryRules(ctx context.Context) ([]string, error)
	// Versioned reports whether a deleted object can be brought back.
	Versioned(ctx context.Context) (bool, error)
}
