package parse

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
)

// reservedWords cannot be names in a query unless they are quoted or beside a dot. They are MySQL 8.4's, but for
// PRIMARY and the units such as DAY_HOUR. Never add one: stored views and routines may have any other word as a name.
const reservedWords = `accessible add all alter analyze and as asc asensitive before between bigint binary blob both by
	call cascade case change char character check collate column condition constraint continue convert create cross cume_dist
	current_date current_time current_timestamp current_user cursor database databases dec decimal declare default delayed
	delete dense_rank desc describe deterministic distinct distinctrow div double drop dual each else elseif empty enclosed
	escaped except exists exit explain false fetch first_value float float4 float8 for force foreign from fulltext function
	generated get grant group grouping groups having high_priority if ignore in index infile inner inout insensitive insert
	int int1 int2 int3 int4 int8 integer intersect interval into io_after_gtids io_before_gtids is iterate join json_table
	key keys kill lag last_value lateral lead leading leave left like limit linear lines load localtime localtimestamp lock
	long longblob longtext loop low_priority match maxvalue mediumblob mediumint mediumtext middleint mod modifies natural
	no_write_to_binlog not nth_value ntile null numeric of on optimize optimizer_costs option optionally or order out outer
	outfile over partition percent_rank precision procedure purge range rank read read_write reads real recursive references
	regexp release rename repeat replace require resignal restrict return revoke right rlike row row_number rows schema schemas
	select sensitive separator set show signal smallint spatial specific sql sql_big_result sql_calc_found_rows sql_small_result
	sqlexception sqlstate sqlwarning ssl starting stored straight_join system table terminated then tinyblob tinyint tinytext
	to trailing trigger true undo union unique unlock unsigned update usage use using utc_date utc_time utc_timestamp values
	varbinary varchar varcharacter varying virtual when where while window with write xor zerofill`

// keywords maps each reserved word, and each introducer such as _latin1, to itself.
var keywords = func() map[string]string {
	all := map[string]string{"_utf8": "_utf8mb3"}
	for word := range strings.FieldsSeq(reservedWords) {
		all[word] = word
	}
	sets := sql.NewCharacterSetsIterator()
	for set, ok := sets.Next(); ok; set, ok = sets.Next() {
		all["_"+set.Name] = "_" + set.Name
	}
	return all
}()

// keyword returns a symbol, or a reserved word in lower case. For any other token it returns "".
func (t *Token) keyword() string {
	var lower [len("sql_calc_found_rows")]byte
	if t.Kind == Symbol {
		return t.Text
	} else if t.Kind != Word || len(t.Text) > len(lower) {
		return ""
	}
	for i := range len(t.Text) {
		if lower[i] = t.Text[i]; lower[i]-'A' <= 'Z'-'A' {
			lower[i] += 'a' - 'A'
		}
	}
	return keywords[string(lower[:len(t.Text)])]
}
