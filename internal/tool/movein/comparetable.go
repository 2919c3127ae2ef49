package movein

import (
	"context"
	"fmt"
	"math/big"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/tool/importer"
)

const plainIndex = "an index"

// A table that was copied has the source's expressions. One that came by the log has them as they were typed, and the source is asked to reword those.
func (m *Move) compareTables(ctx context.Context, p *counterparts, theirTable, ourTable *table) (err error) {
	if theirTable == nil || ourTable == nil { // then only their texts are compared
		theirTable, ourTable = &table{}, &table{}
	}
	reworded := func(expression statement) (text string) {
		if err == nil {
			text, err = m.source.reword(ctx, p.theirs.name, expression)
		}
		return text
	}
	for _, spell := range []func(statement) string{asVarvePrints, reworded} {
		reader := tableReader{name: catalog.Fold(p.theirs.name), spell: spell, namesChecks: !m.source.isMariaDB()}
		theirs, ours := reader.read(p.theirs, theirTable), reader.read(p.ours, ourTable)
		clauses := slices.Concat(ours.adoptIndexes(theirs), ours.adoptRounding(theirs, theirTable))
		if p.difference = ours.differenceFrom(theirs.facts); p.difference != "" {
			continue
		} else if len(clauses) > 0 {
			p.correction = "ALTER TABLE " + importer.QuoteName(p.ours.name) + " " + strings.Join(clauses, ", ")
		}
		break
	}
	return ofSource(err)
}

// adoptIndexes returns the clauses that give Varve's indexes the source's names, and drop its spare ones. The source does
// not show which index it has made for a foreign key. It drops that one when another can serve, which may then take its name.
func (r tableReader) adoptIndexes(theirs tableReader) (clauses []string) {
	for phrase, names := range r.indexes {
		if theirs.indexes[phrase] == nil && strings.HasPrefix(phrase, plainIndex) {
			delete(r.facts, phrase)
		}
		free := slices.DeleteFunc(slices.Clone(theirs.indexes[phrase]), func(name string) bool { return slices.Contains(names, name) })
		for _, name := range names {
			switch {
			case slices.Contains(theirs.indexes[phrase], name):
			case len(free) == 0:
				clauses = append(clauses, "DROP INDEX "+name)
			default:
				clauses, free = append(clauses, "RENAME INDEX "+name+" TO "+free[0]), free[1:]
			}
		}
	}
	return clauses
}

// adoptRounding returns the clauses that round a FLOAT's default to six digits, if the source has, as it does at any ALTER TABLE.
func (r tableReader) adoptRounding(theirs tableReader, t *table) (clauses []string) {
	for _, c := range t.columns {
		phrase := fmt.Sprintf("a default for %s.%s", r.name, c.name)
		our, err := strconv.ParseFloat(strings.Trim(r.facts[phrase], `"`), 32)
		their := theirs.facts[phrase]
		if c.dataType == "float" && err == nil && their != r.facts[phrase] && their == strconv.Quote(shortest(fmt.Sprintf("%.6g", our), 32)) {
			clauses, r.facts[phrase] = append(clauses, "ALTER "+c.quoted()+" SET DEFAULT "+their), their
		}
	}
	return clauses
}

func shortest(float string, bits int) string {
	number, _ := strconv.ParseFloat(float, bits)
	return strconv.FormatFloat(number+0, 'g', -1, bits) // the sum is never -0
}

// tableReader finds the facts in a SHOW CREATE TABLE.
type tableReader struct {
	name        string
	spell       func(expression statement) string
	namesChecks bool // MariaDB shows no name for that of a column
	facts
	indexes map[string][]string // their names, by their phrases
}

var tuning = regexp.MustCompile(`(ROW_FORMAT|KEY_BLOCK_SIZE|STATS_\w+)=[1-9A-Z]\w*`)

func (r tableReader) read(o object, t *table) tableReader {
	r.facts, r.indexes = facts{"the collation of " + r.name: t.collation}, map[string][]string{}
	for _, c := range t.columns {
		r.add("", "%s.%s, of type %s, as column %d", r.name, c.name, c.kind(), c.ordinal+1)
	}
	create := o.lexed()
	for _, part := range create.inside().list() {
		switch {
		case part.at(0).Kind == parse.Name:
			r.readColumn(part)
		case part.at(2).Is("foreign"):
			r.add(catalog.Fold(part.at(1).Text), "a foreign key on %s %s", r.name, catalog.Fold(idleRule.ReplaceAllString(part.after("key").String(), "")))
		case part.at(2).Is("check"):
			r.readCheck(part.at(1).Text, part.after("check"))
		default:
			r.readKey(part)
		}
	}
	options := create.after(")")
	options = options.upTo(options.find("partition"))
	r.readComment(r.name, options)
	for _, option := range tuning.FindAllString(options.upTo(options.find("comment")).String(), -1) {
		r.add("", "%s for %s", option, r.name)
	}
	return r
}

// add lists the values of a phrase that comes twice, as that of two equal checks does.
func (r tableReader) add(value, format string, args ...any) {
	const and = " and "
	phrase := fmt.Sprintf(format, args...)
	if earlier, exists := r.facts[phrase]; exists {
		value = strings.Join(slices.Sorted(strings.SplitSeq(earlier+and+value, and)), and)
	}
	r.facts[phrase] = value
}

var (
	// MariaDB shows display widths, and comments on how it stores a type. Members are read from a more exact text.
	ofTypeSpelling = regexp.MustCompile(`(?s)^(\w*int|year)\(\d+\)|^(geom)etry(collection)|^(enum|set)\(.*| /\*[^']*\*/$`)
	columnTraits   = regexp.MustCompile(`auto_increment|on update|(STORED|VIRTUAL) GENERATED|INVISIBLE`)
	idleRule       = regexp.MustCompile(` ON (DELETE|UPDATE) (RESTRICT|NO ACTION)`)
	fourBytes      = regexp.MustCompile(`[\x{10000}-\x{10FFFF}]`)
)

func (c column) kind() string {
	words := []string{ofTypeSpelling.ReplaceAllString(c.declared, "$1$2$3$4")}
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

// inThreeBytes returns a comment as MySQL and MariaDB store it, which is in utf8mb3.
func inThreeBytes(text string) string { return fourBytes.ReplaceAllString(text, "?") }

func (r tableReader) readComment(of string, part statement) {
	comment := part.after("comment")
	if comment.at(0).Is("=") {
		comment = comment.from(1)
	}
	if len(comment.tokens) > 0 {
		r.add(strconv.Quote(inThreeBytes(comment.at(0).Value())), "a comment on %s", of)
	}
}

func (r tableReader) readColumn(part statement) {
	name, kind := r.name+"."+part.at(0).Value(), part.at(1)
	if kind.Is("enum", "set") {
		var members []string
		for _, member := range part.inside().list() {
			value, _ := constantIn(member)
			members = append(members, value)
		}
		r.add(fmt.Sprintf("%q", members), "the list of the members of %s", name)
	}
	if value := r.spellDefault(kind, part.after("default").term()); value != "" {
		r.add(value, "a default for %s", name)
	}
	if generated := part.after("generated"); len(generated.tokens) > 0 {
		r.add(r.spell(generated.inside()), "the expression of %s", name)
	}
	if check := part.after("check"); len(check.tokens) > 0 {
		r.readCheck("", check)
	}
	if srid := part.after("srid"); len(srid.tokens) > 0 {
		r.add(srid.at(0).Text, "an SRID for %s", name)
	}
	r.readComment(name, part)
}

// spellDefault returns "" for NULL, or for none. That in MySQL's information_schema
// would not do: it ends at a zero byte, and a TIMESTAMP's is in the zone of the session that made it.
func (r tableReader) spellDefault(kind parse.Token, term statement) string {
	if text := strings.Trim(term.String(), "()"); text == "" || strings.EqualFold(text, "null") {
		return ""
	}
	value, isConstant := constantIn(term)
	if !isConstant {
		return r.spell(term)
	}
	// MariaDB shows DEFAULT (5) as the value that the column stores.
	if bits := map[string]int{"float": 32, "double": 64}[kind.Text]; bits > 0 {
		value = shortest(value, bits)
	} else if kind.Is("decimal") || integerBits[kind.Text] > 0 {
		if number, ok := new(big.Rat).SetString(value); ok {
			places, _ := number.FloatPrec()
			value = number.FloatString(places)
		}
	}
	return strconv.Quote(value)
}

// readCheck takes what follows the word CHECK.
func (r tableReader) readCheck(name string, check statement) {
	value := "enforced"
	if check.after(")").at(0).Is("not") {
		value = "not enforced"
	}
	if r.namesChecks {
		value = catalog.Fold(name) + ", " + value
	}
	r.add(value, "a check on %s: %s", r.name, r.spell(check.inside()))
}

func (r tableReader) readKey(key statement) {
	kind := plainIndex
	if !key.at(0).Is("key") {
		kind = "a " + strings.ToLower(key.at(0).Text) + " key"
	}
	var parts []string
	for _, part := range key.inside().list() {
		if part.at(0).Is("(") {
			parts = append(parts, strings.TrimSpace(r.spell(part.inside())+" "+part.after(")").normalized()))
		} else {
			parts = append(parts, catalog.Fold(part.String()))
		}
	}
	phrase, options := fmt.Sprintf("%s on %s (%s)", kind, r.name, strings.Join(parts, ",")), key.after(")")
	if options.has("invisible", "ignored") {
		phrase += " that is invisible"
	}
	r.facts[phrase], r.indexes[phrase] = "", append(r.indexes[phrase], key.at(key.find("(")-1).Text)
	r.readComment(phrase, options)
}
