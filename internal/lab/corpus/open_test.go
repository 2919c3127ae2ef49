package corpus

import (
	"fmt"
	"slices"
	"strings"
)

const shuffles = 12

var (
	innermost = pattern(`\([^()]*\)`)
	quoted    = pattern(`'[^']*'|"[^"]*"`)
	orderBy   = pattern(`\border\s+by\s+(\w*)`)
	indexHint = pattern(`\b(use|force|ignore)\s+(index|key)\s*(for\s+(join|order\s+by|group\s+by)\s*)?\([^)]*\)`)
	viewStart = pattern(`^create .*? view `)
)

// isOrdered reports whether the outermost query has an ORDER BY.
func isOrdered(text string) bool {
	for text = quoted.ReplaceAllString(text, ""); innermost.MatchString(text); {
		text = innermost.ReplaceAllString(text, " ")
	}
	order := orderBy.FindStringSubmatch(text)
	return order != nil && !strings.EqualFold(order[1], "null")
}

// isOpen reports whether a difference lies within what SQL leaves open: the order of ties, the rows
// that a LIMIT takes of them, or the row that stands for a group. It asks the control again, of copies
// of the tables that have no indexes and whose rows are shuffled. Varve's answer must be one of
// those, or else agree with them in everything that they all agree in.
func (p *pair) isOpen(text string, names []string, want, got reply) bool {
	ordered, answers := isOrdered(text), []reply{want}
	for seed := range shuffles {
		p.shuffle(names, seed)
		answer := p.shuffler.run(inShuffled(text))
		if answer.same(got, ordered) {
			return true
		} else if answer.err == nil {
			answers = append(answers, answer)
		}
	}
	varies := func(ordered bool, columns ...int) bool {
		return slices.ContainsFunc(answers, func(r reply) bool { return !r.same(want, ordered, columns...) })
	}
	hasAsMany := func(r reply) bool { return len(r.rows) == len(got.rows) }
	if !varies(ordered) || !slices.ContainsFunc(answers, hasAsMany) || len(got.rows) == 0 {
		return false
	}
	for _, inOrder := range []bool{false, ordered} {
		var fixed []int
		for column := range got.rows[0] {
			if !varies(inOrder, column) {
				fixed = append(fixed, column)
			}
		}
		if len(fixed) > 0 && !varies(inOrder, fixed...) && !want.same(got, inOrder, fixed...) {
			return false
		}
	}
	return true
}

func (p *pair) shuffle(names []string, seed int) {
	p.shuffler.run("drop database if exists shuffled")
	p.shuffler.run("create database shuffled collate " + collation)
	p.shuffler.run("use shuffled")
	p.shuffler.run("set group_concat_max_len = 1024 /*M! , optimizer_switch = 'derived_with_keys=off' */")
	for _, name := range names {
		if view := p.known[name].view; view != "" {
			p.shuffler.run(viewStart.ReplaceAllString(inShuffled(view), "create view "))
		} else {
			p.shuffler.run(fmt.Sprintf("create table `%s` engine = myisam as select * from test.`%[1]s` order by md5(rand(%d))", name, seed))
		}
	}
}

func inShuffled(text string) string {
	return strings.NewReplacer("`test`.", "", "test.", "").Replace(indexHint.ReplaceAllString(text, ""))
}

var takesSome = pattern(`\blimit\b|:=`)

var insertsQuery = pattern(`^(?:insert|replace)\s+(?:ignore\s+)?(?:into\s+)?\x60?(\w+).*\bselect\b`)

// takesRowsInOrder reports whether a write is an INSERT ... SELECT whose outcome depends on an order
// that it does not give: it has a LIMIT, or it numbers its rows.
func (p *pair) takesRowsInOrder(text string) bool {
	target := insertsQuery.FindStringSubmatch(text)
	if target == nil || isOrdered(text) {
		return false
	}
	numbered := p.control.run("show columns from `" + target[1] + "` where extra = 'auto_increment'")
	return len(numbered.rows) > 0 || takesSome.MatchString(text)
}
