package movein

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/varvedb/varve/internal/sql/catalog"
)

// schemata is the outcome of comparing the servers' definitions.
type schemata struct {
	differences Problems
	differing   []string // the names of the tables among those, in lower case
	// corrections is DDL that a cutover runs, to give Varve the source's own words where the log cannot have told them.
	corrections []object
	counters    map[string]uint64 // each table's next AUTO_INCREMENT number at the source
}

// facts is what an object defines, in phrases and values that all three servers spell alike.
type facts map[string]string

// differenceFrom returns the first way in which Varve's facts are not the source's, or "".
func (ours facts) differenceFrom(theirs facts) string {
	const shownBefore = 40
	for _, phrase := range slices.Sorted(maps.Keys(theirs)) {
		our, exists := ours[phrase]
		if their := theirs[phrase]; !exists {
			return "only the source has " + phrase
		} else if our != their {
			same := 0
			for same < min(len(our), len(their)) && our[same] == their[same] {
				same++
			}
			if same > shownBefore {
				our, their = "..."+our[same-shownBefore:], "..."+their[same-shownBefore:]
			}
			return fmt.Sprintf("%s is %.150s at the source, and %.150s in Varve", phrase, their, our)
		}
	}
	for _, phrase := range slices.Sorted(maps.Keys(ours)) {
		if _, exists := theirs[phrase]; !exists {
			return "only Varve has " + phrase
		}
	}
	return ""
}

// compareSchemata also returns the source's tables.
func (m *Move) compareSchemata(ctx context.Context) (schemata, map[string]*table, error) {
	tables, err := m.source.linkedTables(ctx)
	if err != nil {
		return schemata{}, nil, ofSource(err)
	}
	objects, err := m.definitions(ctx, m.source)
	if err != nil {
		return schemata{}, nil, ofSource(err)
	}
	c, err := m.compareDefinitions(ctx, objects, tables)
	return c, tables, err
}

// counterparts is one object, as the source and as Varve have it.
type counterparts struct {
	theirs, ours           object
	difference, correction string
}

// compareDefinitions is given the source's.
func (m *Move) compareDefinitions(ctx context.Context, theirs []object, theirTables map[string]*table) (c schemata, _ error) {
	ourTables, err := m.target.tables(ctx)
	if err != nil {
		return c, err
	}
	ours, err := m.definitions(ctx, m.target)
	if err != nil {
		return c, err
	}
	pairs := c.pair(theirs, ours)
	err = m.inParallel(ctx, len(pairs), func(ctx context.Context, i int) (err error) {
		switch p, name := &pairs[i], catalog.Fold(pairs[i].theirs.name); p.theirs.kind {
		case "DATABASE":
			const phrase = "the database's collation"
			p.difference = facts{phrase: p.ours.databaseCollation}.differenceFrom(facts{phrase: p.theirs.databaseCollation})
		case "TABLE":
			err = m.compareTables(ctx, p, theirTables[name], ourTables[name])
		default:
			err = m.compareCode(ctx, p)
		}
		return err
	})
	c.counters = map[string]uint64{}
	for _, p := range pairs {
		if p.difference != "" {
			c.differences = append(c.differences, p.difference)
			if p.theirs.kind == "TABLE" {
				c.differing = append(c.differing, catalog.Fold(p.theirs.name))
			}
		} else if p.correction != "" {
			c.corrections = append(c.corrections, object{kind: p.theirs.kind, name: p.theirs.name, create: p.correction, settings: p.theirs.settings})
		}
		// MySQL's information_schema has the numbers as they were up to a day ago.
		if parts := nextNumber.FindStringSubmatch(p.theirs.create); parts != nil && p.theirs.kind == "TABLE" {
			c.counters[p.theirs.name], _ = strconv.ParseUint(parts[2], 10, 64)
		}
	}
	return c, err
}

// pair returns the objects that can be compared, and notes the others as differences.
func (c *schemata) pair(theirs, ours []object) (pairs []counterparts) {
	byName := map[string]object{}
	for _, o := range ours {
		byName[catalog.Fold(o.String())] = o
	}
	for _, their := range theirs {
		name := catalog.Fold(their.String())
		if our, exists := byName[name]; !exists {
			c.differences.add("only the source has the %s", name)
		} else if their.refusal != "" {
			c.differences.add("%v: %s", their, their.refusal)
		} else {
			pairs = append(pairs, counterparts{theirs: their, ours: our})
		}
		delete(byName, name)
	}
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		c.differences.add("only Varve has the %s", name)
	}
	return pairs
}
