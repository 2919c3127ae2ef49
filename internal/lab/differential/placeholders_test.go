package differential

import (
	"slices"
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/lab/simstore"
)

// TestPlaceholders puts a placeholder in each kind of context, and has each driver send it each value.
// It compares the very digits, and how the placeholder is described.
func TestPlaceholders(t *testing.T) {
	t.Parallel()
	setup := []string{"create database d collate utf8mb4_0900_ai_ci", "use d", "set time_zone = '+00:00'",
		"create table t (i int, u bigint unsigned, big bigint, de decimal(10,2), coins decimal(40,18), f float, db double, s varchar(70), vb varbinary(50), " +
			"d date, dt datetime, ts timestamp null, tm time, y year, bt bit(8), e enum('a', 'b'), j json, a char(3) charset ascii, l varchar(9) charset latin1, n int)",
		"insert into t values (100, 100, 1800000000000000001, 4.10, 1234.567890123456789012, 1.5, 2.5, '12', '12', " +
			"'2024-02-29', '2024-02-29 10:00:00', '2024-02-29 10:00:00', '10:00:00', 2020, 20, 'b', '20', 'a', 'é', null)",
	}
	both := preparers{theirs: newPreparer(t, needMySQL(t), setup...)}
	both.ours = newPreparer(t, startVarve(t, simstore.NewMemory()).address, setup...)
	var values []string
	for line := range strings.Lines(readTestdata(t, "placeholders.txt")) {
		if line = strings.TrimSpace(line); line == "" || line[0] == '#' {
			continue
		} else if rest, ok := strings.CutPrefix(line, "with "); ok {
			values = strings.Split(rest, " | ")
			continue
		}
		for form := range strings.SplitSeq(line, "; ") {
			for _, value := range values {
				for _, d := range drivers {
					got, want := both.try(d, form, strings.Split(value, " & "))
					if withoutZeros(got.text) != withoutZeros(want.text) || !slices.Equal(got.placeholders, want.placeholders) {
						t.Errorf("%s with %s, by %s: got %s %q (%v), want %s %q", form, value, d.name, got.text, got.placeholders, got.err, want.text, want.placeholders)
					}
				}
			}
		}
	}
}

// try selects an expression, or makes an assignment and selects its column. The values go to the placeholders in turn.
func (p preparers) try(d driver, form string, values []string) (got, want preparedAnswer) {
	for i := 0; strings.Contains(form, "?"); i++ {
		form = strings.Replace(form, "?", constant(values[i%len(values)]), 1)
	}
	if !strings.HasPrefix(form, "set ") {
		return p.run(d, query(false, "select %s from t", form))
	}
	p.run(d, statement{text: "begin"})
	defer p.run(d, statement{text: "rollback"})
	got, want = p.run(d, statement{text: "update t " + form, isWrite: true})
	ours, theirs := p.run(d, query(false, "select %s from t", strings.Fields(form)[1]))
	got.text, want.text = got.text+ours.text, want.text+theirs.text
	return got, want
}
