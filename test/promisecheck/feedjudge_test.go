package main

import (
	"testing"
)

func TestTheJudgeNoticesAFalseFeed(t *testing.T) {
	type feed struct{ first, second, alter *Entry }
	for rule, falsify := range map[string]func(feed){
		"":                                     func(feed) {},
		"the feed has every commit":            func(f feed) { f.second.Reads = nil },
		"the feed has nothing twice":           func(f feed) { f.alter.Reads = f.second.Reads },
		"the feed has only what was committed": func(f feed) { f.alter.Reads = []Read{{K: 1, Ver: 3, By: 3}} },
		"the feed is in the serial order":      func(f feed) { f.first.Reads, f.second.Reads = f.second.Reads, f.first.Reads },
		"the feed agrees with commit times":    func(f feed) { f.first.At++ },
		"a position means the same for ever":   func(f feed) { f.second.Digest++ },

		"the feed has each change of schema once":                  func(f feed) { f.alter.Got = "" },
		"a commit in the feed is one whole transaction":            func(f feed) { f.second.Reads, f.alter.Reads = f.second.Reads[:1], f.second.Reads[1:] },
		"the feed's numbers have no gap, and its times never fall": func(f feed) { f.alter.ID++ },
	} {
		const ddl = alterPrefix + "FORCE"
		log := []Read{{K: 1, Ver: 1, By: 1}, {K: 1, Ver: 2, By: 2}, {K: 2, Ver: 1, By: 2}}
		f := feed{&Entry{ID: 8, At: 15, Reads: log[:1]}, &Entry{ID: 9, At: 35, Reads: log[1:]}, &Entry{ID: 10, At: 55, Got: ddl}}
		record := []*Entry{
			{Type: "feed", Kind: "dump", ID: 7, Start: 1, End: 2},
			{Type: "txn", ID: 1, Start: 10, At: 15, End: 20, Outcome: committed, Writes: []int64{1}},
			{Type: "txn", ID: 2, Start: 30, At: 35, End: 40, Outcome: committed, Writes: []int64{1, 2}},
			{Type: "probe", Kind: "alter", Start: 50, End: 60, Outcome: committed, Got: ddl},
			{Type: "final", Kind: "log", Reads: log},
			{Type: "final", Kind: "rows", Reads: log[1:]},
			{Type: "final", Kind: "auto"},
		}
		for _, c := range []*Entry{f.first, f.second, f.alter} {
			c.Type, c.Kind = "feed", "commit"
			record = append(record, c, &Entry{Type: "feed", Kind: "again", ID: c.ID})
		}
		for _, e := range record {
			e.DB = "main"
		}
		falsify(f)
		if broken := judge(record).broken; rule == "" && len(broken) > 0 || rule != "" && broken[rule] == nil {
			t.Errorf("%q should be broken, but the judge found %v", rule, broken)
		}
	}
}

func TestTurningAFeedOnExcusesOnlyAWriterThatCannotBeReplayed(t *testing.T) {
	for kind, excused := range map[string]bool{"LOAD DATA": true, "increment": false, "long reader": false} {
		v := judge(nil)
		v.all = []*Entry{{Type: "feed", Kind: "turned on", DB: work, Start: 2, End: 3}}
		v.conflict(&Entry{Kind: kind, DB: work, Start: 1, End: 4}, Step{Code: 1213})
		if excused != (len(v.broken) == 0) {
			t.Errorf("%s: the judge found %v", kind, v.broken)
		}
	}
}
