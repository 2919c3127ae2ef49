package movein

import (
	"context"
	"encoding/hex"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/tool/importer"
)

// schema is what a database defines, in phrases that all three servers spell alike. A default's phrase maps to its value, and any other to "".
// It lacks the text of expressions and of stored code, which each server rewrites in its own way.
type schema map[string]string

const (
	plainIndex      = "an index"
	computedDefault = "an expression"
)

// differenceFrom returns the first of the ways in which Varve's schema falls short of the source's.
func (ours schema) differenceFrom(theirs schema) error {
	for _, phrase := range slices.Sorted(maps.Keys(theirs)) {
		our, exists := ours[phrase]
		if their := theirs[phrase]; !exists {
			return fmt.Errorf("only the source has %s", phrase)
		} else if our != their && our != computedDefault && their != computedDefault { // MariaDB shows DEFAULT (5) as DEFAULT 5
			return fmt.Errorf("%s is %.100s at the source, and %.100s in Varve", phrase, their, our)
		}
	}
	for _, phrase := range slices.Sorted(maps.Keys(ours)) {
		// A further index changes no answer, and each server decides for itself when a foreign key needs one.
		if _, exists := theirs[phrase]; !exists && !strings.HasPrefix(phrase, plainIndex) {
			return fmt.Errorf("only Varve has %s", phrase)
		}
	}
	return nil
}

// schemaOf takes a server's own tables.
func (m *Move) schemaOf(ctx context.Context, s server, byName map[string]*table) (schema, error) {
	s.pool = s.raw // whose sessions no step has left in another time zone or sql_mode
	tables := slices.Collect(maps.Values(byName))
	creates := make([]string, len(tables))
	if err := m.inParallel(ctx, len(tables), func(ctx context.Context, i int) (err error) {
		creates[i], err = s.text(ctx, 1, "SHOW CREATE TABLE "+importer.QuoteName(s.database)+"."+importer.QuoteName(tables[i].name))
		return err
	}); err != nil {
		return nil, err
	}
	all := schema{}
	for i, t := range tables {
		name := catalog.Fold(t.name)
		for _, c := range t.columns {
			all[fmt.Sprintf("%s.%s, of type %s, as column %d", name, c.name, c.kind(), c.ordinal+1)] = ""
		}
		for line := range strings.Lines(creates[i]) {
			all.addLine(name, line)
		}
	}
	objects, err := s.objects(ctx)
	for _, o := range objects {
		all["the "+catalog.Fold(o.String())] = ""
	}
	return all, err
}

var (
	// MariaDB shows display widths, and comments on how it stores a type.
	ofTypeSpelling = regexp.MustCompile(`^(\w*int|year)\(\d+\)|^(geom)etry(collection)| /\*[^']*\*/$`)
	columnTraits   = regexp.MustCompile(`auto_increment|on update|(STORED|VIRTUAL) GENERATED|INVISIBLE`)
)

func (c column) kind() string {
	words := []string{inThreeBytes(ofTypeSpelling.ReplaceAllString(c.declared, "$1$2$3"))}
	if c.collation != "" && c.collation != "binary" {
		words = append(words, c.collation)
	}
	if !c.nullable {
		words = append(words, "NOT NULL")
	}
	traits := columnTraits.FindAllString(c.extra, -1)
	slices.Sort(traits)
	return strings.Join(append(words, traits...), " ")
}

// inThreeBytes returns text as MySQL and MariaDB show it in a definition, which is in utf8mb3.
func inThreeBytes(text string) string { return fourBytes.ReplaceAllString(text, "?") }

const quotedName = "`(?:[^`]|``)+`"

var (
	fourBytes      = regexp.MustCompile(`[\x{10000}-\x{10FFFF}]`)
	keyLine        = regexp.MustCompile(`^  (?:(\w+) )?KEY (?:` + quotedName + ` )?\(((?:` + quotedName + `(?:\(\d+\))?(?: DESC)?,?)*)(\(?)`)
	foreignKeyLine = regexp.MustCompile(`^  CONSTRAINT ` + quotedName + ` FOREIGN KEY (.*?),?\n`)
	idleRule       = regexp.MustCompile(` ON (DELETE|UPDATE) (RESTRICT|NO ACTION)`)
)

// addLine takes one of SHOW CREATE TABLE. It leaves out the names of keys, which the servers make up differently, and a key's parts from its first expression on.
func (all schema) addLine(table, line string) {
	if key := keyLine.FindStringSubmatch(line); key != nil {
		kind := plainIndex
		if key[1] != "" {
			kind = "a " + strings.ToLower(key[1]) + " key"
		}
		all[fmt.Sprintf("%s on %s (%s%s)", kind, table, catalog.Fold(key[2]), strings.ReplaceAll(key[3], "(", "..."))] = ""
	} else if key := foreignKeyLine.FindStringSubmatch(line); key != nil {
		all[fmt.Sprintf("a foreign key on %s %s", table, catalog.Fold(idleRule.ReplaceAllString(key[1], "")))] = ""
	} else if strings.HasPrefix(line, "  `") {
		tokens := parse.Lex(line)
		if value := defaultIn(statement{tokens: tokens}); value != "" {
			all[fmt.Sprintf("a default for %s.%s", table, tokens[0].Value())] = value
		}
	}
}

// defaultIn returns "" if a column's default is NULL, or if it has none. That in MySQL's information_schema
// would not do: it ends at a zero byte, and a TIMESTAMP's is in the zone of the session that made it.
func defaultIn(column statement) string {
	at := 1 + slices.IndexFunc(column.tokens, func(t parse.Token) bool { return t.Is("default") })
	first, next := column.at(at), column.at(at+1)
	value := first.Value()
	switch digits, isBytes := strings.CutPrefix(first.Text, "0x"); {
	case at == 0, first.Is("null"), first.Is("(") && next.Is("null"):
		return ""
	case first.Is("(", "current_timestamp"), next.Is("("), first.Kind == parse.Name:
		return computedDefault
	case first.Is("-"):
		value += next.Text
	case isBytes:
		raw, _ := hex.DecodeString(digits)
		value = string(raw)
	case strings.HasPrefix(first.Text, "x'"):
		raw, _ := hex.DecodeString(strings.Trim(first.Text, "x'"))
		value = string(raw)
	}
	return fmt.Sprintf("%q", inThreeBytes(value))
}
