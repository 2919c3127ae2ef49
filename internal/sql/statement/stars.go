package statement

import (
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// starMark begins the name of a column that stands in for a *. The tree has no
// offsets, so a copy of the query with these in it says which * is which.
const starMark = "*varve*"

type extent struct{ start, end int }

// ExpandStars replaces each * and table.* of a CREATE VIEW with what list returns, given a
// query that selects that alone. Those that EXISTS selects are left, as nothing reads them.
func ExpandStars(query string, options sqlparser.ParserOptions, list func(*sqlparser.Select) (string, error)) (string, error) {
	extents := starExtents(query, options)
	if len(extents) == 0 {
		return query, nil
	}
	texts, marks := make([]string, len(extents)), make([]string, len(extents))
	for i, e := range extents {
		texts[i], marks[i] = query[e.start:e.end], " `"+starMark+strconv.Itoa(i)+"` "
	}
	original, err := ParseOne(query, options)
	marked, errMarked := ParseOne(splice(query, extents, marks), options)
	if err = errors.Join(err, errMarked); err != nil {
		return "", err
	}
	stars, twins := findStars(viewQuery(original), nil), findStars(viewQuery(marked), nil)
	if len(stars) != len(extents) || len(twins) != len(extents) {
		return "", errors.New("not all of them were found")
	}
	for i, star := range stars {
		if star.probe == nil {
			continue
		}
		columns, err := list(star.probe)
		if err != nil {
			return "", err
		}
		texts[twins[i].mark] = " " + columns
	}
	return splice(query, extents, texts), nil
}

func viewQuery(s *Statement) sqlparser.SQLNode { return s.AST.(*sqlparser.DDL).ViewSpec.ViewExpr }

func splice(text string, extents []extent, replacements []string) string {
	var b strings.Builder
	done := 0
	for i, e := range extents {
		b.WriteString(text[done:e.start] + replacements[i])
		done = e.end
	}
	return b.String() + text[done:]
}

// starExtents tells a * that selects from one that multiplies or counts by what follows it.
func starExtents(query string, options sqlparser.ParserOptions) (extents []extent) {
	all := slices.Collect(tokens(query, options))
	for i := 1; i+1 < len(all); i++ {
		if next := all[i+1].kind; all[i].kind != '*' || next != ',' && next != sqlparser.FROM {
			continue
		}
		before := i - 1
		for before >= 2 && all[before].kind == '.' {
			before -= 2
		}
		extents = append(extents, extent{all[before].end, all[i].end})
	}
	return extents
}

type star struct {
	probe *sqlparser.Select // nil if it is to stay
	mark  int
}

// findStars is given the common table expressions that root can see.
func findStars(root sqlparser.SQLNode, visible []*sqlparser.CommonTableExpr) (stars []star) {
	var unread sqlparser.SQLNode
	sqlparser.Walk(func(node sqlparser.SQLNode) (bool, error) {
		var with *sqlparser.With
		var parts []sqlparser.SQLNode
		switch node := node.(type) {
		case *sqlparser.ExistsExpr:
			unread = node.Subquery.Select
			return true, nil
		case *sqlparser.SetOp:
			with, parts = node.With, []sqlparser.SQLNode{node.Left, node.Right, node.OrderBy}
		case *sqlparser.Select:
			with, parts = node.With, []sqlparser.SQLNode{node.SelectExprs, node.From, node.Where, node.GroupBy, node.Having, node.OrderBy}
		default:
			return true, nil
		}
		visible := slices.Clip(visible)
		for i := 0; with != nil && i < len(with.Ctes); i++ {
			stars = append(stars, findStars(with.Ctes[i].AliasedTableExpr, visible)...)
			visible = append(visible, with.Ctes[i])
		}
		if query, ok := node.(*sqlparser.Select); ok {
			stars = append(stars, starsOf(query, visible, node != unread)...)
		}
		for _, part := range parts {
			stars = append(stars, findStars(part, visible)...)
		}
		return false, nil
	}, root)
	return stars
}

func starsOf(query *sqlparser.Select, visible []*sqlparser.CommonTableExpr, read bool) (stars []star) {
	var with *sqlparser.With
	if len(visible) > 0 {
		with = &sqlparser.With{Ctes: visible, Recursive: true}
	}
	for _, item := range query.SelectExprs {
		switch item := item.(type) {
		case *sqlparser.StarExpr:
			if stars = append(stars, star{}); read {
				stars[len(stars)-1].probe = &sqlparser.Select{With: with, SelectExprs: sqlparser.SelectExprs{item}, From: query.From}
			}
		case *sqlparser.AliasedExpr:
			if column, ok := item.Expr.(*sqlparser.ColName); ok && strings.HasPrefix(column.Name.String(), starMark) {
				mark, _ := strconv.Atoi(column.Name.String()[len(starMark):])
				stars = append(stars, star{mark: mark})
			}
		}
	}
	return stars
}
