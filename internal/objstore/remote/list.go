package remote

import (
	"fmt"

	"github.com/varvedb/varve/internal/objstore"
)

// Page is the reply to one request for a listing.
type Page struct {
	Entries []objstore.Entry
	Next    string // the token of the next page, if there is one
}

// Lister asks for a page of up to so many entries. The first page's token is empty.
type Lister func(token string, most int) (Page, error)

// List may take several requests: a store can cut a page short, even to nothing, and
// the callers of a Bucket take a short listing for the last.
func List(limit int, list Lister) (entries []objstore.Entry, _ error) {
	for token := ""; len(entries) < limit; {
		page, err := list(token, min(limit-len(entries), objstore.MaxBatch))
		if err != nil {
			return nil, err
		}
		entries = append(entries, page.Entries...)
		if page.Next == "" {
			break
		}
		if page.Next == token {
			return nil, fmt.Errorf("%w: %w: its continuation token does not advance", objstore.ErrRejected, objstore.ErrBadListing)
		}
		token = page.Next
	}
	return entries, nil
}

// ListAfter is List for a store whose listings start at a name, and not after it.
func ListAfter(after string, limit int, list Lister) ([]objstore.Entry, error) {
	if after == "" {
		return List(limit, list)
	}
	entries, err := List(limit+1, list)
	if len(entries) > 0 && entries[0].Name == after {
		entries = entries[1:]
	}
	return entries[:min(len(entries), limit)], err
}
