package storage_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

// array draws a document whose elements may be equal as JSON and not as text, or the other way round.
func (w writing) array() string {
	element := func() string {
		return w.pick("1", "1.0", "1e0", "'1'", "2", "2.50", "2.5e0", "-0e0", "0", "1e20", "18446744073709551615", "true", "'true'", "'a'", "'A'", "'a '", "''",
			`'\0'`, "'2027-01-04'", "date '2027-01-04'")
	}
	elements := make([]string, w.IntN(4))
	for i := range elements {
		elements[i] = element()
	}
	array := "json_array(" + strings.Join(elements, ", ") + ")"
	return w.pick(array, array, array, "json_extract("+array+", '$[0]')")
}

func (w writing) membership() string {
	doc := w.pick(w.array(), w.array(), w.array(), w.pick(`'[[1]]'`, `'[[]]'`, `'{}'`, `'null'`, `'[null, 1]'`, `'"a"'`, "null"))
	return strings.NewReplacer("A", w.pick("tags", "doc->'$.t'"), "D", doc, "V", w.pick("1", "'a'", "2.5", "true", "null", "n", "1 = 1")).Replace(
		w.pick("V member of (A)", "D member of (A)", "json_contains(A, D)", "json_contains(D, A)", "json_overlaps(A, D)", "json_overlaps(D, A)"))
}

func TestMultiValuedIndexesAgreeWithScansAndWithMySQL(t *testing.T) {
	t.Parallel()
	f, judge, w := newFixture(t), startJudge(t), writing{rand.New(rand.NewPCG(1, 2))}
	both := func(statement string) {
		f.exec(statement)
		if judge != nil {
			judge.answer(statement)
		}
	}
	both("create table t (id int primary key, n int, tags json, doc json)") // MySQL gets no index, which would change its answers
	f.exec("create index tags on t ((cast(tags as char(30) array)))")
	searches := 0
	for round := range 50 * *searchSeeds {
		if round == 100 {
			f.exec("create index nested on t (n, (cast(doc->'$.t' as char(30) array)), id)")
		}
		both(fmt.Sprintf("replace into t values (%d, %d, %s, json_object('t', coalesce(%s, json_array())))", w.IntN(60), w.IntN(3), w.array(), w.array()))
		where := fmt.Sprintf(w.pick("%s%.0s", "n = 1 and %s%.0s", "n in (0, 2) and %s and id > 9%.0s", "%s and %s", "n = 1 and (%s or %s)", "%s or %s or id = 7"), w.membership(), w.membership())
		query := "select id, n from t %s where " + where + " order by id"
		want := f.answer(fmt.Sprintf(query, "use index ()"))
		f.expect(fmt.Sprintf(query, ""), want)
		f.expect("select count(*) from t where "+where, f.answer("select count(*) from t use index () where "+where))
		if plan := f.answer("explain format=tree " + fmt.Sprintf(query, "")); strings.Contains(plan, "using tags") || strings.Contains(plan, "using nested") {
			searches++
		}
		if judge != nil && judge.answer(fmt.Sprintf(query, "")) != want {
			t.Errorf("%s\n  got: %q\nMySQL: %q", where, want, judge.answer(fmt.Sprintf(query, "")))
		}
		if round%10 == 0 {
			both("update t set tags = " + w.array() + " where " + where + " order by id limit 2")
		}
	}
	t.Logf("%d queries used an index", searches)
	if searches < 50 {
		t.Error("that is too few")
	}
	f.verify()
}
