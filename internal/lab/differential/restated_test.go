package differential

import (
	"regexp"
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/lab/simstore"
)

var (
	betweenForm = regexp.MustCompile(`([\w.]+)( not)? between («[^»]*») and («[^»]*»)`)
	listForm    = regexp.MustCompile(`([\w.]+)( not)? in \((«[^»]*»(?:, «[^»]*»)*)\)`)
	momentEqual = regexp.MustCompile(`\b((?:\w\.)?dt\w*) (?:=|<=>) («'[^»]*»)`)
	insertForm  = regexp.MustCompile(`insert\(([\w.]+), ([^,]+), 1, 'xy'\)`)
)

// restated spells operators as MySQL's manual defines them. TestMySQLContradictsItself has the reason for each step.
func restated(s statement) statement {
	s.text = betweenForm.ReplaceAllString(s.text, "($2 ($1 >= $3 and $1 <= $4))")
	s.text = insertForm.ReplaceAllString(s.text, "if($2 > char_length($1), $1, $0)")
	s.text = listForm.ReplaceAllStringFunc(s.text, func(list string) string {
		parts := listForm.FindStringSubmatch(list)
		return "(" + parts[2] + " (" + parts[1] + " = " + strings.ReplaceAll(parts[3], "», ", "» or "+parts[1]+" = ") + "))"
	})
	if before, condition, ok := strings.Cut(s.text, " where "); ok {
		s.text = before + " where " + momentEqual.ReplaceAllString(condition, "($0 and $1 - interval 0 second >= $2 and $1 - interval 0 second <= $2)")
	}
	return s
}

// crossExamine returns MySQL's answer to a statement or to the restated one, whichever agrees with ours.
func (r *trial) crossExamine(run func(statement) answer, s statement, agrees func(answer) bool) answer {
	other := restated(s)
	if other.text == s.text || !s.isQuery && !s.isWrite {
		return run(s)
	}
	if s.isWrite {
		s, other = other, s // under a LIMIT, the wrong rows may be as many as the right ones
		if !r.inTransaction {
			run(statement{text: "begin"})
			defer run(statement{text: "commit"})
		}
		run(statement{text: "savepoint asked"})
	}
	first := run(s)
	if agrees(first) {
		return first
	} else if s.isWrite {
		run(statement{text: "rollback to asked"})
	}
	if second := run(other); agrees(second) {
		return second
	}
	return first
}

func TestMySQLContradictsItself(t *testing.T) {
	ours, theirs := &client{}, &client{}
	setup := []string{"create database d", "use d", "create table t (id int primary key, tiny tinyint, big bigint, u bigint unsigned, at time, dt datetime, s varchar(5), unique (dt, id))",
		"insert into t values (1, -1, -1, 18446744073709551615, '23:00:00', '2020-01-01 12:00:00', 'é')"}
	theirs.connect(t, needMySQL(t), setup...)
	defer theirs.close()
	ours.connect(t, startVarve(t, simstore.NewMemory()).address, setup...)
	defer ours.close()
	for _, condition := range []string{
		"big in («4294967296», «1.5», «18446744073709551615»)",
		"tiny not in («18446744073709551615», «2.5e0», «3»)",
		"u in («2», «1.5», «-1»)",
		"at not between «null» and «'06:00:00'»",
		"dt = «'2020-01-01 12:00:00.25'»",
		"insert(s, 2, 1, 'xy') = s",
	} {
		s := statement{text: "select id from ‹t› where " + condition, isQuery: true}
		want, first, second := ours.run(t.Context(), s), theirs.run(t.Context(), s), theirs.run(t.Context(), restated(s))
		if want.err != nil || first.text == want.text || second.text != want.text {
			t.Errorf("%s: Varve gives %v, and MySQL %v and then %v", condition, want, first, second)
		}
	}
}
