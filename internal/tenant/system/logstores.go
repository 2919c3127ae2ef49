package system

import (
	"slices"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/objstore/logstore"
)

// LogStores is the cluster's choice of where commits go: see package quicklog. It needs version.Release050.
type LogStores struct {
	// Chosen is set once a choice has been made, even if it was to have none.
	Chosen bool `json:"chosen"`
	// Adoption is the main store's at that time. An adopted copy has its original's choice, and does not follow it.
	Adoption string `json:"adoption,omitempty"`
	// Stores is an array so that settings can be compared. Those that are not used are zero.
	Stores [3]logstore.Ref `json:"stores,omitzero"`
	// Left has the URLs, with commas between them, of the stores that had lately been replaced or given new markers at the time Changed.
	Left    string         `json:"left,omitempty"`
	Changed base.Timestamp `json:"changed,omitempty"`
}

// ChooseLogStores returns the record of a set, which may be empty.
func ChooseLogStores(set logstore.Set, adoption string) LogStores {
	choice := LogStores{Chosen: true, Adoption: adoption}
	copy(choice.Stores[:], set)
	return choice
}

// Set returns the stores.
func (l LogStores) Set() logstore.Set {
	return slices.DeleteFunc(l.Stores[:], func(ref logstore.Ref) bool { return ref == logstore.Ref{} })
}
