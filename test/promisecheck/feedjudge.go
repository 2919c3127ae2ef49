package main

import (
	"slices"
	"strings"
)

// openAsItsFeedBegan says whether a transaction may have written without noting its rows, and may be one that cannot be replayed.
func (v *verdict) openAsItsFeedBegan(e *Entry) bool {
	safe := slices.Contains([]string{"long reader", "increment", "row mutex", "huge statement"}, e.Kind)
	return !safe && slices.ContainsFunc(v.all, func(on *Entry) bool {
		return on.Kind == "turned on" && on.DB == e.DB && e.Start < on.End && e.End > on.Start
	})
}

// feed judges what a follower was sent. The final log has been judged against what the writers were told, so
// a feed that has just the rows of that log has every acknowledged commit, and none that was refused.
func (h *history) feed(entries []*Entry, log *Entry) {
	parts := map[string][]*Entry{}
	for _, e := range entries {
		if e.Type == "feed" {
			parts[e.Kind] = append(parts[e.Kind], e)
		}
	}
	if parts["dump"] == nil {
		return
	}
	dump, commits := parts["dump"][0], parts["commit"]
	h.feedRows(append([]*Entry{dump}, commits...), log)
	h.feedOrder(dump, commits)
	h.feedDDL(dump, commits)
	again := parts["again"]
	for i, c := range commits { // Varve's own commits may have made the second reading longer
		if i >= len(again) || again[i].ID != c.ID || again[i].Digest != c.Digest {
			h.fail("a position means the same for ever", c, "a second reading differs")
			break
		}
	}
}

func (h *history) feedRows(sent []*Entry, log *Entry) {
	unsent, sentIn := map[Read]bool{}, map[int64]int64{}
	for _, r := range log.Reads {
		r.Sent = 0
		unsent[r] = true
	}
	for _, c := range sent {
		for _, r := range c.Reads {
			if first, stored := unsent[r]; !stored {
				h.fail("the feed has only what was committed", c, "%v", r)
			} else if !first {
				h.fail("the feed has nothing twice", c, "%v", r)
			}
			if other, ok := sentIn[r.By]; ok && other != c.ID || c.Kind == "commit" && r.By != c.Reads[0].By {
				h.fail("a commit in the feed is one whole transaction", c, "%v", r)
			}
			unsent[r], sentIn[r.By] = false, c.ID
		}
	}
	for r, missing := range unsent {
		if missing {
			h.fail("the feed has every commit", sent[0], "%v is neither in the dump nor after it", r)
		}
	}
}

func (h *history) feedOrder(last *Entry, commits []*Entry) {
	var latestStart int64
	versions := map[int64]int64{}
	for _, c := range commits {
		h.counts["feed: commits"]++
		if c.Session != last.Session {
			h.counts["feed: streams"]++
		}
		if c.ID != last.ID+1 || c.At < last.At {
			h.fail("the feed's numbers have no gap, and its times never fall", c, "it follows %d", last.ID)
		}
		last = c
		for _, r := range c.Reads {
			w := h.txns[r.By]
			if w == nil {
				continue
			} else if r.Ver < versions[r.K] || w.Outcome == committed && w.End < latestStart {
				h.fail("the feed is in the serial order", c, "%v", r)
			} else if w.At != 0 && w.At != c.At {
				h.fail("the feed agrees with commit times", c, "%s, but %d was told %s", stamp(c.At), w.ID, stamp(w.At))
			}
			versions[r.K], latestStart = r.Ver, max(latestStart, w.Start)
		}
	}
}

// feedDDL counts each text. One that is in doubt, or that overlapped the dump, may be in the feed or not.
func (h *history) feedDDL(dump *Entry, commits []*Entry) {
	surplus, doubts := map[string]int{}, map[string]int{}
	for _, c := range commits {
		if strings.HasPrefix(c.Got, alterPrefix) {
			h.counts["feed: ALTERs"]++
			surplus[c.Got]++
		}
	}
	for _, e := range h.all {
		switch {
		case e.Kind != "alter" || e.DB != dump.DB || e.Outcome == refused:
		case e.Outcome == committed && e.Start > dump.End:
			surplus[e.Got]--
		case e.Outcome == unknown || e.End > dump.Start:
			doubts[e.Got]++
		}
	}
	for text, n := range surplus {
		if n < 0 || n > doubts[text] {
			h.fail("the feed has each change of schema once", dump, "%s: %+d, with %d in doubt", text, n, doubts[text])
		}
	}
}
