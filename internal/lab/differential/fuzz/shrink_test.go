package fuzz

import (
	"regexp"
	"slices"
	"strings"
)

// shrink makes a failing statement smaller in place, and returns a smaller database on which it still fails. That is left loaded.
func (r *trial) shrink(st statement, inMySQL bool, fails func(statement) bool) *schema {
	if !*shrinks {
		return r.db
	}
	db := &schema{collation: r.db.collation, views: r.db.views}
	for _, t := range r.db.tables {
		db.tables = append(db.tables, new(*t))
	}
	stillFails := func() bool { return fails(st) }
	failsAfresh := func() bool { return r.load(db, inMySQL) == nil && fails(st) }
	shrinkTree(st.node, stillFails)
	if !failsAfresh() {
		r.t.Log("the failure depends on an earlier statement, most likely through the plan cache")
		return db
	}
	shrinkList(&db.views, failsAfresh)
	views := strings.Join(each(db.views, view.String), " ")
	db.tables = filter(db.tables, func(t *table) bool {
		return mentions(st.String()+" "+views, t.name) || slices.ContainsFunc(st.targets, func(u *table) bool { return u.name == t.name })
	})
	for _, t := range db.tables {
		shrinkList(&t.rows, failsAfresh)
		shrinkList(&t.indexes, failsAfresh)
		shrinkList(&t.triggers, failsAfresh)
		shrinkList(&t.after, failsAfresh)
		shrinkList(&t.constraints, failsAfresh)
		shrinkList(&t.before, failsAfresh)
		t.trimValues(failsAfresh)
	}
	r.must(r.load(db, inMySQL))
	shrinkTree(st.node, stillFails)
	for _, t := range db.tables {
		if st.targets == nil {
			t.dropUnread(st.String()+" "+views, failsAfresh)
		}
	}
	r.must(r.load(db, inMySQL))
	return db
}

func mentions(text, name string) bool {
	return regexp.MustCompile(`\b` + name + `\b`).MatchString(text)
}

// shrinkTree tries each node's simpler forms, outermost first, until none helps.
func shrinkTree(root *node, fails func() bool) {
	for before := ""; before != root.String(); {
		before = root.String()
		shrinkNode(root, fails)
	}
}

func shrinkNode(n *node, fails func() bool) {
	for i := 0; i < len(n.simpler); i++ {
		was, simpler := *n, n.simpler[i]
		if len(simpler.String()) >= len(n.String()) {
			continue
		}
		*n = *simpler
		if fails() {
			i = -1
		} else {
			*n = was
		}
	}
	if n.isList {
		shrinkList(&n.kids, func() bool { return len(n.kids) > 0 && fails() })
	}
	for _, kid := range n.kids {
		shrinkNode(kid, fails)
	}
}

// maxTries bounds the search in one list, as a plan may need thousands of rows to be chosen.
const maxTries = 40

// shrinkList is delta debugging: it tries to drop the whole list, then each half, each quarter, and so on.
func shrinkList[T any](list *[]T, fails func() bool) {
	tries := 0
	for size := len(*list); size > 0; size /= 2 {
		for i := 0; i < len(*list) && tries < maxTries; tries++ {
			was := *list
			*list = slices.Concat(was[:i], was[min(i+size, len(was)):])
			if !fails() {
				*list = was
				i += size
			}
		}
	}
}

// trimValues drops trailing spaces, which SQLite cannot overlook along with case, if the case then still fails.
func (t *table) trimValues(fails func() bool) {
	was := t.rows
	t.rows = each(was, func(row []string) []string {
		return each(row, func(literal string) string { return strings.Replace(literal, " '", "'", 1) })
	})
	if !fails() {
		t.rows = was
	}
}

// dropUnread drops the columns that neither a text nor the table's keys name, if the case then still fails.
func (t *table) dropUnread(text string, fails func() bool) {
	was := *t
	for _, ix := range t.indexes {
		text += " " + ix.parts
	}
	for _, constraint := range t.constraints {
		text += " " + constraint
	}
	if mentions(text, "i9") {
		text += " i1 i2"
	}
	kept := func(c *column) bool { return c.name == "id" || mentions(text, c.name) }
	t.columns, t.rows = filter(t.columns, kept), nil
	for _, row := range was.rows {
		var narrow []string
		for i, c := range was.stored() {
			if kept(c) {
				narrow = append(narrow, row[i])
			}
		}
		t.rows = append(t.rows, narrow)
	}
	if !fails() {
		*t = was
	}
}
