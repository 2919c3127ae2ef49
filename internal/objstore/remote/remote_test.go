package remote

import (
	"errors"
	"fmt"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/varvedb/varve/internal/objstore"
)

func thousandNames() (names []string) {
	for i := range 1000 {
		names = append(names, strconv.Itoa(i))
	}
	return names
}

func TestRefusedNamesDoNotKeepOthersFromBeingDeleted(t *testing.T) {
	err := DeleteEach(t.Context(), thousandNames(), func(name string) error {
		if len(name) < 3 {
			return objstore.ErrRejected
		}
		return objstore.ErrNotFound
	})
	if partial, ok := errors.AsType[*objstore.PartialDeleteError](err); !ok || len(partial.Deleted) != 900 || partial.Deleted["99"] {
		t.Errorf("got %#v", err)
	}
}

func TestAThrottledDeleteStopsSending(t *testing.T) {
	var sent atomic.Int64
	err := DeleteEach(t.Context(), thousandNames(), func(string) error {
		sent.Add(1)
		return objstore.ErrThrottled
	})
	if partial, ok := errors.AsType[*objstore.PartialDeleteError](err); !ok || len(partial.Deleted) > 0 || sent.Load() != deleters {
		t.Errorf("got %v after %d requests", err, sent.Load())
	}
}

func TestAListingFromANameLeavesThatNameOut(t *testing.T) {
	for first, want := range map[string]string{"b": "cd", "bb": "bbc"} {
		pages := [][]objstore.Entry{{{Name: first}}, nil, {{Name: "c"}}, {{Name: "d"}}, {{Name: "e"}}}
		entries, err := ListAfter("b", 2, func(token string, _ int) (Page, error) {
			i, _ := strconv.Atoi(token)
			return Page{pages[i], fmt.Sprint(i + 1)}, nil
		})
		if err != nil || len(entries) != 2 || entries[0].Name+entries[1].Name != want {
			t.Errorf("from %s: %v, error %v", first, entries, err)
		}
	}
}
