package movein

import (
	"errors"
	"regexp"
	"slices"

	"github.com/varvedb/varve/internal/sql/catalog"
)

// These find the DDL that Varve would run, but perhaps with another result than the source's. Its table is copied again.

var (
	errInventsValues = errors.New("the log lacks the values of a new column")
	errDoubtfulIndex = errors.New("the source may have given that name to another index")
	errOldTimestamps = errors.New("explicit_defaults_for_timestamp was off")
	errCutsFractions = errors.New("the source cuts off fractions of a second, which Varve would round")
	errUsesAstray    = errors.New("it uses a table that is to be copied again")
)

// inventsValues reports whether a statement adds a column that each server would fill in its own way.
func (s statement) inventsValues() bool {
	_, clauses := s.tableClauses()
	return s.at(0).Is("alter") && slices.ContainsFunc(clauses, func(c statement) bool {
		if c.at(0).Is("modify", "change", "alter", "drop", "rename") {
			return false
		}
		for c.at(0).Is("add", "column", "if", "not", "exists") {
			c = c.from(1)
		}
		numbers := c.from(1).has("auto_increment", "serial") && !c.has("=")
		return numbers || c.after("default").mentions("uuid", "uuid_short", "sys_guid", "rand", "random_bytes", "sysdate", "user", "current_user", "connection_id")
	})
}

var numberedName = regexp.MustCompile(`_\d+$`)

// namesDoubtfulIndex is given Varve's SHOW CREATE TABLE. The source does not show which index it has made for a foreign key, so a copy
// keeps that one when another can serve. The source drops it, and the next with no name of its own is then a there, and a_2 in Varve.
func (s statement) namesDoubtfulIndex(create statement) bool {
	indexes, foreign := map[string]string{}, map[string]bool{}
	for _, part := range create.inside().list() {
		if part.at(2).Is("foreign") {
			foreign[part.inside().normalized()] = true
		} else if part.has("key") {
			indexes[catalog.Fold(part.after("key").at(0).Value())] = part.inside().normalized()
		}
	}
	for i, t := range s.tokens {
		if t.Is("index", "key", "constraint") && s.at(i-1).Is("drop", "rename", "alter") {
			first := numberedName.ReplaceAllString(catalog.Fold(s.at(s.skipCondition(i+1)).Value()), "")
			if foreign[indexes[first]] && indexes[first+"_2"] != "" {
				return true
			}
		}
	}
	return false
}

// cutsFractions is given Varve's SHOW CREATE TABLE.
func (s statement) cutsFractions(create statement) bool {
	digitsOf := func(declared statement) string {
		if declared.at(0).Is("datetime", "timestamp", "time") && declared.at(1).Is("(") {
			return declared.at(2).Text
		}
		return "0"
	}
	_, clauses := s.tableClauses()
	for _, clause := range clauses {
		for _, column := range create.columns() {
			for i, t := range clause.tokens {
				if t.Is("datetime", "timestamp", "time", "date") && clause.beginsColumn(i-1) && catalog.SameName(clause.replacedColumn(), column.at(0).Value()) &&
					digitsOf(clause.from(i)) < digitsOf(column.from(1)) {
					return true
				}
			}
		}
	}
	return false
}

// declaresTimestamp reports whether a statement defines a column of that type.
func (s statement) declaresTimestamp() bool {
	for i, t := range s.tokens {
		if t.Is("timestamp") && s.beginsColumn(i-1) && s.at(s.kind()).Is("table") {
			return true
		}
	}
	return false
}
