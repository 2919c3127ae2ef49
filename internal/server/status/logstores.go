package status

import (
	"fmt"
	"strings"
)

// LogStores is the log stores that a cluster uses, or still needs.
type LogStores struct {
	// Stores are those for new commits. If there are none, the log is in the main store.
	Stores []LogStore `json:"stores"`
	// StillNeeded are the URLs of others, which may hold a log that has not ended.
	StillNeeded []string `json:"still_needed"`
}

// LogStore is one store, as the node that answered finds it.
type LogStore struct {
	URL     string `json:"url"`
	Failure string `json:"failure,omitempty"`
}

// String lays the stores out for a terminal.
func (l LogStores) String() string {
	var lines []string
	if len(l.Stores) == 0 {
		lines = append(lines, "There are no log stores: commits go to the main store.")
	}
	for _, store := range l.Stores {
		if store.Failure == "" {
			lines = append(lines, "ok       "+store.URL)
		} else {
			lines = append(lines, "FAILING  "+store.URL, "         "+printable(store.Failure))
		}
	}
	for _, url := range l.StillNeeded {
		lines = append(lines, fmt.Sprintf("leaving  %s: keep it for now, as it may hold a log that has not ended", url))
	}
	return strings.Join(lines, "\n")
}
