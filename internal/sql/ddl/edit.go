package ddl

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/storage"
)

// edit applies the clauses of one statement to a table's description.
type edit struct {
	*runner
	storage.Alteration
	db   *storage.Database
	from *catalog.Table // empty for a new table

	selected []plan.Result // by CREATE TABLE ... SELECT
	// declared has the columns that the statement defines. Their expressions use the new
	// names of other columns, and are bound once every column is in its place.
	declared map[row.ColumnID]*parse.ColumnClause
	claimed  []row.ColumnID          // by MODIFY, CHANGE and RENAME
	unnamed  map[string]unnamedIndex // by their names so far
	neutral  *sql.Context            // made on first use

	queryRules bool // what the statement's new expressions are stamped with: see expr.Rules
}

func (r *runner) newEdit(d *storage.Database, from, to *catalog.Table) *edit {
	home := d
	if d.IsTemporary() { // which does not know the cluster's version
		home = must(r.host.Enter(r.ctx, d.Name()))
	}
	return &edit{runner: r, Alteration: storage.Alteration{To: to}, db: d, from: from, queryRules: home.DeclaresQueryRules(),
		declared: map[row.ColumnID]*parse.ColumnClause{}, unnamed: map[string]unnamedIndex{}}
}

// apply takes the clauses in MySQL's order, not in the statement's. What is dropped, changed
// or renamed goes by its old name. Everything else sees the table's new columns.
func (e *edit) apply(clauses []parse.Clause) {
	given := optionsOf(clauses)
	if given.has("charset") {
		checkOneCharset(clauses, e.db.GetCollation(e.ctx))
	}
	e.setOptions(given)
	for _, clause := range only[*parse.DropClause](clauses) {
		e.dropPart(clause)
	}
	e.defineColumns(clauses)
	if given.has("convert") {
		e.convertColumns(collationOf(given.word("charset"), given.word("convert"), e.db.GetCollation(e.ctx)))
	}
	e.carryExpressions()
	e.declareExpressions(only[*parse.DefaultClause](clauses))
	if given.has("convert") {
		e.convertDefaults()
	}
	e.carryIndexes(only[*parse.RenameClause](clauses))
	e.addIndexes(only[*parse.IndexClause](clauses))
	e.addChecks(only[*parse.CheckClause](clauses))
	for _, clause := range only[*parse.SwitchClause](clauses) {
		e.switchPart(clause)
	}
	e.defineForeignKeys(only[*parse.ForeignKeyClause](clauses))
	e.nameIndexes(clauses)
	e.stampRules()
	e.checkColumns()
	e.checkIndexes()
	e.refuseOtherLiterals()
}

// engines are those that keep rows and give them back, as ours does. Others have tables that mean something else.
var engines = []string{"", "innodb", "myisam", "aria", "memory", "heap", "archive", "csv", "rocksdb", "tokudb", "ndb", "ndbcluster"}

// shownOptions are in the order in which MySQL shows them. They tune InnoDB, and have no effect here.
var shownOptions = []string{
	"min_rows", "max_rows", "avg_row_length", "pack_keys", "stats_persistent", "stats_auto_recalc", "stats_sample_pages",
	"checksum", "delay_key_write", "row_format", "key_block_size",
}

func (e *edit) setOptions(given options) {
	given.refuseEncryption()
	if !slices.Contains(engines, given.word("engine")) {
		fail(code(1286, "42000").New("Unknown storage engine '%s'", given["engine"]))
	}
	if given.has("partition by") {
		e.ctx.Warn(sqlerr.Unsupported.Number, "Tables have no partitions, so PARTITION BY has no effect")
	}
	if given.namesCollation() {
		e.To.Collation = given.collation(e.db.GetCollation(e.ctx)).Name()
	}
	if given.has("comment") {
		e.To.Comment = checkComment(errLongTableComment, e.To.Name, given["comment"], 2048)
	}
	if given.has("auto_increment") {
		whole, _, _ := strings.Cut(given["auto_increment"], ".")
		next, err := strconv.ParseUint(whole, 10, 64)
		e.NextAutoValue = max(next, 1)
		if err != nil {
			fail(sqlerr.Syntax.New("AUTO_INCREMENT must be a whole number of up to 64 bits"))
		}
	}
	e.To.Options = mergeOptions(e.To.Options, given)
	e.Copies = given.word("algorithm") == "copy" || given.has("order by")
	e.Rebuild, e.Validate, e.Allow = given.has("force"), given.has("validation"), limitOf(given.word("algorithm"), given.word("lock"))
}

func mergeOptions(old string, given options) string {
	var shown []string
	for _, option := range shownOptions {
		start := strings.ToUpper(option) + "="
		_, value, _ := strings.Cut(" "+old+" ", " "+start)
		value, _, _ = strings.Cut(value, " ")
		if given.has(option) {
			value = strings.ToUpper(given.word(option))
		}
		if strings.Trim(value, "ABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789") != "" || strings.Contains(value, " ") {
			fail(sqlerr.Syntax.New("'%.80s' is not a value for %s", value, option))
		} else if value != "" {
			shown = append(shown, start+value)
		}
	}
	return strings.Join(shown, " ")
}

// limitOf is ALGORITHM and LOCK, by which a statement asks to fail if it would take long or stop writers.
func limitOf(algorithm, lock string) func(storage.Work) error {
	byAlgorithm, ok := map[string]storage.WorkKind{"instant": storage.Instant, "inplace": storage.InPlace, "copy": storage.Converting, "": storage.Converting}[algorithm]
	if !ok {
		fail(errUnknownAlgorithm.New("Unknown ALGORITHM '%s'", algorithm))
	} else if !slices.Contains([]string{"", "none", "shared", "exclusive"}, lock) {
		fail(errUnknownLock.New("Unknown LOCK type '%s'", lock))
	}
	return func(work storage.Work) error {
		if work.Kind > byAlgorithm {
			return errTooMuchWork.New("ALGORITHM=%s is not supported. Reason: the table's rows must be read or converted. Try ALGORITHM=COPY.", strings.ToUpper(algorithm))
		} else if work.Blocks && lock == "none" {
			return errTooMuchWork.New("LOCK=NONE is not supported. Reason: writers must wait for this change. Try LOCK=SHARED.")
		}
		return nil
	}
}

func checkComment(tooLong sqlerr.Code, of, comment string, maxRunes int) string {
	if utf8.RuneCountInString(comment) > maxRunes {
		fail(tooLong.New("Comment for '%s' is too long (max = %d)", of, maxRunes))
	}
	return checkText(comment)
}

// find returns the position of a part of the table, or -1.
func (e *edit) find(object parse.Object, named string) int {
	check(e.ctx.Err()) // every clause searches, so thousands of them take long
	t := e.To
	switch object {
	case parse.ColumnObject:
		return slices.IndexFunc(t.Columns, func(c catalog.Column) bool { return !c.ForIndex && strings.EqualFold(c.Name, named) })
	case parse.IndexObject:
		return slices.IndexFunc(t.Indexes, func(ix catalog.Index) bool { return len(ix.Parts) > 0 && strings.EqualFold(ix.Name, named) })
	case parse.ForeignKeyObject:
		return slices.IndexFunc(t.ForeignKeys, func(key catalog.ForeignKey) bool { return strings.EqualFold(key.Name, named) })
	case parse.CheckObject:
		return slices.IndexFunc(t.Checks, func(c catalog.Check) bool { return strings.EqualFold(c.Name, named) })
	}
	return -1
}

// constraintNamed tells what kind of constraint has a name.
func (e *edit) constraintNamed(named string) parse.Object {
	kinds := slices.DeleteFunc([]parse.Object{parse.CheckObject, parse.ForeignKeyObject, parse.IndexObject}, func(kind parse.Object) bool {
		i := e.find(kind, named)
		return i < 0 || kind == parse.IndexObject && !e.To.Indexes[i].Unique
	})
	if len(kinds) > 1 {
		fail(errAmbiguousName.New("Table has multiple constraints with the name '%s'. Use constraint specific 'DROP' clause.", named))
	}
	return append(kinds, parse.ConstraintObject)[0]
}

func (e *edit) dropPart(clause *parse.DropClause) {
	t, object := e.To, clause.Object
	if object == parse.ConstraintObject {
		object = e.constraintNamed(clause.Name)
	}
	switch i := e.find(object, clause.Name); {
	case object == parse.ConstraintObject:
		e.failUnless(clause.IfExists, errNoConstraint.New("Constraint '%s' does not exist.", clause.Name))
	case i < 0 && object == parse.CheckObject:
		e.failUnless(clause.IfExists, errNoCheck.New("Check constraint '%s' is not found in the table.", clause.Name))
	case i < 0:
		e.failUnless(clause.IfExists, errCannotDrop.New("Can't DROP '%s'; check that column/key exists", clause.Name))
	case object == parse.ColumnObject:
		t.Columns = slices.Delete(t.Columns, i, i+1)
	case object == parse.IndexObject:
		e.dropIndex(i)
	case object == parse.ForeignKeyObject:
		t.ForeignKeys = slices.Delete(t.ForeignKeys, i, i+1)
	default:
		t.Checks = slices.Delete(t.Checks, i, i+1)
	}
}

func (e *edit) switchPart(clause *parse.SwitchClause) {
	switch i := e.find(clause.Object, clause.Name); {
	case clause.Object == parse.ColumnObject:
		e.column(clause.Name).Hidden = !clause.On
	case clause.Object == parse.IndexObject:
		e.index(clause.Name).Invisible = !clause.On
	case i < 0:
		fail(errNoCheck.New("Check constraint '%s' is not found in the table.", clause.Name))
	default:
		e.NewChecks = e.NewChecks || clause.On && !e.To.Checks[i].Enforced
		e.To.Checks[i].Enforced = clause.On
	}
}

func (e *edit) addChecks(clauses []*parse.CheckClause) {
	var names []string
	for _, c := range e.To.Checks {
		names = append(names, c.Name)
	}
	for _, clause := range clauses {
		named := cmp.Or(clause.Name, nextNumbered(e.To.Name+storage.CheckInfix, names))
		checkName(errIndexName, parse.CheckObject, named)
		if e.find(parse.CheckObject, named) >= 0 {
			fail(errDuplicateCheck.New("Duplicate check constraint name '%s'.", named))
		}
		text, _ := e.expression(inCheck, named, clause.Expr)
		names, e.NewChecks = append(names, named), e.NewChecks || clause.Enforced
		e.To.Checks = append(e.To.Checks, catalog.Check{Name: named, Expression: text, Enforced: clause.Enforced, QueryRules: e.queryRules})
	}
}

func numbered(stem string, n int) string { return stem + strconv.Itoa(n) }

// nextNumbered returns the name that has a higher number after its stem than any of those taken.
func nextNumbered(stem string, taken []string) string {
	highest := 0
	for _, named := range taken {
		if number, ok := strings.CutPrefix(strings.ToLower(named), strings.ToLower(stem)); ok {
			n, _ := strconv.ParseUint(number, 10, 31)
			highest = max(highest, int(n))
		}
	}
	return numbered(stem, highest+1)
}
