package storage_test

import (
	"database/sql"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/go-sql-driver/mysql"

	"github.com/varvedb/varve/internal/sql/sqltest"
)

var searchSeeds = flag.Int("search-seeds", 8, "how many tables of generated documents to search")

// writing draws documents and queries from few words, so that they meet.
type writing struct{ *rand.Rand }

var (
	searchCollations = strings.Fields("utf8mb4_0900_ai_ci utf8mb4_general_ci utf8mb4_unicode_ci utf8mb4_bin latin1_swedish_ci utf8mb4_0900_as_cs utf8mb3_general_ci utf8mb4_0900_bin")
	searchWords      = strings.Fields("fern ferns Fern fernery moss mossy oak oaken café cafe CAFÉ 2024 20 a_b the The of about x don't l'oak Straße river pine")
)

func (w writing) pick(from ...string) string { return from[w.IntN(len(from))] }

func (w writing) text(words int) (text string) {
	for range words {
		text += w.pick(searchWords...) + w.pick(" ", " ", " ", ", ", "-", ". ")
	}
	return text
}

func (w writing) query(depth int) (query string) {
	for range 1 + w.IntN(3) {
		query += w.pick("", "", "", "", "+", "+", "+", "-", "~", "<", ">")
		switch kind := w.IntN(20); {
		case kind < 10:
			query += w.pick(searchWords...)
		case kind < 13:
			query += w.pick("f", "fern", "mo", "Caf", "cafe", "oak", "th", "2", "riv") + "*"
		case kind < 16:
			query += `"` + w.text(1+w.IntN(3)) + `"`
		case kind < 17:
			query += fmt.Sprintf(`"%s" @%d`, w.text(2), 1+w.IntN(6))
		case kind < 19 && depth < 2:
			query += "(" + w.query(depth+1) + ")"
		default:
			query += w.pick("*", `"`, "%", "()", "oak.pine", "@", ")", ".")
		}
		query += " "
	}
	return query
}

func quoted(text string) string { return "'" + strings.ReplaceAll(text, "'", "''") + "'" }

// judge is MySQL. It is nil if there is none.
type judge struct{ *sql.DB }

func startJudge(t *testing.T) *judge {
	control := sqltest.StartMySQL(t)
	if control == nil {
		return nil
	}
	db, err := sql.Open("mysql", "root@"+control.Address+"/")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { db.Close() })
	db.SetMaxOpenConns(1)
	j := &judge{db}
	j.answer("create database d")
	j.answer("use d")
	j.answer("set global innodb_optimize_fulltext_only = 1")
	return j
}

// answer is that of a client, for a statement that returns two columns or none.
func (j *judge) answer(query string) string {
	rows, err := j.Query(query)
	var lines []string
	for err == nil && rows.Next() {
		var id, value string
		err = rows.Scan(&id, &value)
		lines = append(lines, id+" | "+value)
	}
	if err == nil {
		err = rows.Err()
	}
	if failure, ok := errors.AsType[*mysql.MySQLError](err); ok {
		return fmt.Sprint("error ", failure.Number)
	} else if err != nil {
		return err.Error()
	}
	return strings.Join(lines, "\n")
}

// sameRanking compares rows of an ID and a relevance, and allows for the order in which floats were added.
func sameRanking(a, b string, tolerance float64) bool {
	sorted := func(answer string) []string { return slices.Sorted(strings.SplitSeq(answer, "\n")) }
	return slices.EqualFunc(sorted(a), sorted(b), func(a, b string) bool {
		var i, j int
		var x, y float64
		fmt.Sscanf(a, "%d | %g", &i, &x)
		fmt.Sscanf(b, "%d | %g", &j, &y)
		return a == b || i > 0 && i == j && math.Abs(x-y) <= tolerance
	})
}

var (
	// MySQL forgets a + or a - that comes before parentheses, or before several words without a space.
	forgetsOperator = regexp.MustCompile(`[+-](\S+ .*\(|l'oak|oak\.pine)`)
	// It applies < > and ~ once for each word of a prefix, and what it counts in parentheses depends on the other rows.
	ranksOddly = regexp.MustCompile(`[<>~]\S+ ?\*|\(|~`)
)

func TestGeneratedSearchesAgreeWithScansAndWithMySQL(t *testing.T) {
	t.Parallel()
	f, judge := newFixture(t), startJudge(t)
	compared, rowsOnly := 0, 0
	for seed := range *searchSeeds {
		w, collation, table := writing{rand.New(rand.NewPCG(uint64(seed), 0))}, searchCollations[seed%len(searchCollations)], fmt.Sprint("t", seed)
		var rows []string
		for id := 1; id <= 41; id++ { // a prime, or a weight of exactly 1 could cancel a <, and MySQL would drop the row
			rows = append(rows, fmt.Sprintf("(%d, %s, nullif(%s, ''))", id, quoted(w.text(1+w.IntN(6))), quoted(w.text(w.IntN(3)))))
		}
		for _, statement := range []string{
			"create table " + table + " (id int primary key, a text, b varchar(99), fulltext (a, b)) collate " + collation,
			"insert into " + table + " values " + strings.Join(rows, ","),
		} {
			f.exec(statement)
			if judge != nil {
				judge.answer(statement)
			}
		}
		if judge != nil { // until then, which of a prefix's words it counts is a matter of chance
			judge.Exec("optimize table " + table)
		}
		for range 200 {
			text, mode := w.query(0), w.pick("", " in boolean mode", " in boolean mode")
			match := "match (a, b) against (" + quoted(text) + mode + ")"
			query := fmt.Sprintf("select id, %s from %s where %[1]s", match, table)
			got := f.answer(query)
			f.expect(fmt.Sprintf("select id, %s r from %s use index () where %[1]s order by r desc, id", match, table), got)
			other := "match (a, b) against (" + quoted(w.text(2)) + ")"
			f.expect(query+" order by "+other+" desc", f.answer(query+" order by "+other+" desc, id"))
			lowersOneSide := strings.HasSuffix(collation, "_bin") && strings.Contains(text, `"`)
			if judge == nil || lowersOneSide || mode != "" && forgetsOperator.MatchString(text) {
				continue
			}
			tolerance := 1e-5
			compared++
			if mode != "" && ranksOddly.MatchString(text) {
				tolerance, rowsOnly = math.Inf(1), rowsOnly+1
			}
			if want := judge.answer(query); !sameRanking(got, want, tolerance) {
				t.Errorf("in %s, %s\n  got: %q\nMySQL: %q", collation, query, got, want)
			}
		}
	}
	t.Logf("MySQL judged %d queries, and %d of them by their rows alone", compared, rowsOnly)
	f.verify()
}
