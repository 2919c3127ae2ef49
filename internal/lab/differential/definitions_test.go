package differential

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/go-sql-driver/mysql"

	"github.com/varvedb/varve/internal/lab/simstore"
)

// alterations are written blindly, so many are mistakes. Each letter after a $ is replaced: see definitionParts.
var alterations = list("add $c $t$a$p|add $c $t$a$p|add $c $t$a|modify $c $t$a$p|modify $c $t$a|change $c $c $t$a$p|drop $c|rename column $c to $c|" +
	"alter $c set default $v|alter $c drop default|add $c int as ($e) $s|add $c int default ($e)|" +
	"add index $i ($c)|add index $i ($c, $c desc)|add unique $i ($c)|add index ($c(2))|add unique ($c)|drop index $i|drop index $c|rename index $i to $i|" +
	"add primary key ($c)|add primary key (id)|drop primary key|add constraint $k check ($e > 0)|drop constraint $k|" +
	"convert to character set latin1|convert to character set utf8mb4 collate utf8mb4_general_ci|comment 'x'|force")

var definitionParts = map[string][]string{
	"$c": list("a|b|c|d|e|f"), "$i": list("i|j"), "$k": list("k|l"), "$s": list("stored|virtual"),
	"$t": list("tinyint|int|int unsigned|bigint|decimal(4,1)|decimal(8,3)|double|char(2)|varchar(3)|varchar(12)|varbinary(12)|enum('1','2','12')|set('1','2')"),
	"$a": list("||| not null| default $v| not null default $v| unique"), "$p": list("||| first| after $c"),
	"$v": list("'1'|'2'|'12'|'300'|null"), "$e": list("length($c)|$c is null|coalesce(length($c), 0) + length($c) - 1"),
}

var definitionPart = regexp.MustCompile(`\$\w`)

func fillIn(r *rand.Rand, pattern string) string {
	return definitionPart.ReplaceAllStringFunc(pattern, func(part string) string { return fillIn(r, pick(r, definitionParts[part])) })
}

func errorNumber(err error) uint16 {
	if refusal, ok := errors.AsType[*mysql.MySQLError](err); ok {
		return refusal.Number
	}
	return 0
}

// TestSameDefinitions alters a table at random. Both servers must take or refuse each statement, and
// then have the same rows, and take the same new ones.
func TestSameDefinitions(t *testing.T) {
	judge := needMySQL(t)
	ours, theirs := &client{}, &client{}
	setup := []string{"create database d collate utf8mb4_general_ci", "use d", "set sql_mode = 'STRICT_ALL_TABLES'"}
	ours.connect(t, startVarve(t, simstore.NewMemory()).address, setup...)
	theirs.connect(t, judge, setup...)
	defer ours.close()
	defer theirs.close()
	var taken, refused, excused int
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		r, history := rand.New(rand.NewPCG(seed, 3)), ""
		for _, s := range definitionTrial(r) {
			got, want := ours.run(t.Context(), s), theirs.run(t.Context(), s)
			isAlter := strings.HasPrefix(s.text, "alter")
			if got.text == want.text || got.err != nil && want.err != nil && got.text != "crashed" {
				if got.err == nil && !s.isQuery {
					history += s.text + ";\n"
				}
				if isAlter && got.err == nil {
					taken++
				} else if isAlter {
					refused++
				}
				continue
			}
			if !slices.Contains(dialects, [2]uint16{errorNumber(got.err), errorNumber(want.err)}) {
				t.Errorf("seed %d:\n%s%s\n  varve: %s %v\n  mysql: %s %v", seed, history, s.text, got.text, got.err, want.text, want.err)
			}
			excused++
			break
		}
	}
	t.Logf("both took %d alterations and refused %d; %d trials ended at a difference", taken, refused, excused)
}

func definitionTrial(r *rand.Rand) []statement {
	all := []statement{{text: "drop table if exists t"}, {text: fillIn(r, "create table t (id int not null, a $t, b $t, c $t)")}}
	for id := range 30 {
		clauses := joined(1+r.IntN(5)/3+r.IntN(8)/7, func() string { return pick(r, alterations) })
		all = append(all,
			statement{text: fillIn(r, fmt.Sprintf("insert into t (id, $c) values (%d, $v)", id)), isWrite: true},
			statement{text: fillIn(r, "alter table t "+clauses)},
			statement{text: "select * from t", isQuery: true})
	}
	return all
}

// dialects has our error number and MySQL's, where only one of the two refuses an alteration.
var dialects = [][2]uint16{
	{0, 1364},            // after DROP DEFAULT, MySQL gives no default even to a nullable column
	{0, 1054},            // it sets no default of a column that the statement adds or changes
	{0, 3766}, {0, 3106}, // it renames no column that an expression reads, and makes no virtual column an ordinary one
}
