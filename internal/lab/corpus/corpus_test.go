package corpus

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/varvedb/varve/internal/sql/sqltest"
)

var (
	suiteDir = flag.String("suite", "", "the directory of MariaDB's tests, such as /usr/share/mysql/mysql-test")
	binary   = flag.String("varve", "", "a varve binary to test in place of this tree")
	report   = flag.String("report", "", "a file to write every difference and refusal to")
)

const (
	differencesFile    = "testdata/differences.txt"
	mostRefusedPercent = 5
)

// files are those of the suite's main directory that are about relational queries and writes.
var files = strings.Fields(`
	select select_found join* subselect* subquery_merge derived* cte_nonrecursive cte_recursive union* intersect* except* brackets
	group_by* group_min_max* having* distinct count_distinct sum_distinct order_by* limit olap win win_* view view_alias
	range* row null* func_in func_group* func_gconcat func_if func_equal case table_elim in_subq_cond_pushdown opt_tvc
	alias key_diff negation_elimination
	insert insert_select insert_update replace update update_innodb delete multi_update single_delete_update`)

// TestCorpus plays each file to MySQL and then to MariaDB, each time beside a new Varve. To look into one:
//
//	make corpus FLAGS='-run /^having$$ -report /tmp/report'
func TestCorpus(t *testing.T) {
	if *suiteDir == "" {
		t.Skip("make corpus runs this")
	}
	names, differences := fileNames(t), readDifferences(t)
	mySQL, mariaDB := newControls(t, sqltest.StartMySQL), newControls(t, sqltest.StartMariaDB, "--max-statement-time=10")
	results := &results{outcomes: map[string][]outcome{}}
	t.Cleanup(func() { results.check(t, len(results.outcomes) == len(names)) })
	for _, name := range names {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			script := readScript(*suiteDir, name)
			judged, second := play(t, mySQL.borrow(t), script), play(t, mariaDB.borrow(t), script)
			results.add(t, name, withSecondOpinions(judged, second), differences)
		})
	}
}

func play(t *testing.T, control *sqltest.Control, script []statement) []outcome {
	p := &pair{name: control.Name, control: connect(t, control.Address), shuffler: connect(t, control.Address), varve: connect(t, startVarve(t, *binary))}
	p.begin()
	for _, s := range script {
		p.play(s)
	}
	p.both("rollback") // or the next file would wait for its locks
	return p.outcomes
}

// withSecondOpinions lets MariaDB judge what MySQL cannot, such as MariaDB's own syntax. Elsewhere it only comments.
func withSecondOpinions(judged, second []outcome) []outcome {
	opinions := map[int]outcome{}
	for _, o := range second {
		opinions[o.position] = o
	}
	for i, o := range judged {
		switch opinion, given := opinions[o.position]; {
		case !given:
		case o.verdict == unset, o.verdict == accepted && opinion.verdict != unset, opinion.verdict == crashed:
			judged[i] = opinion
			judged[i].byMariaDB = true
		case o.verdict == wrong:
			judged[i].detail += "\n\tby MariaDB's answer, Varve's is: " + string(opinion.verdict)
		}
	}
	return judged
}

func fileNames(t *testing.T) (names []string) {
	for _, glob := range files {
		paths, _ := filepath.Glob(filepath.Join(*suiteDir, "main", glob+".test"))
		if len(paths) == 0 {
			t.Fatalf("%s has no %s.test; install mariadb-test-data", *suiteDir, glob)
		}
		for _, path := range paths {
			name := strings.TrimSuffix(filepath.Base(path), ".test")
			if !strings.Contains(name, "debug") && !strings.Contains(name, "big") { // which need a special build, or hours
				names = append(names, name)
			}
		}
	}
	return names
}

// readDifferences returns the set of each listed statement's file and id.
func readDifferences(t *testing.T) map[[2]string]bool {
	text, err := os.ReadFile(differencesFile)
	if err != nil {
		t.Fatal(err)
	}
	differences := map[[2]string]bool{}
	for line := range strings.Lines(string(text)) {
		if fields := strings.Fields(line); len(fields) > 0 && fields[0] != "#" {
			for _, id := range fields[1:] {
				differences[[2]string{fields[0], id}] = true
			}
		}
	}
	return differences
}

type results struct {
	mu       sync.Mutex
	outcomes map[string][]outcome // by file
}

func (r *results) add(t *testing.T, file string, outcomes []outcome, differences map[[2]string]bool) {
	for i, o := range outcomes {
		if o.verdict == wrong && differences[[2]string{file, o.id()}] {
			outcomes[i].verdict = listed
		} else if o.verdict == wrong || o.verdict == crashed {
			t.Error(o.describe(file))
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.outcomes[file] = outcomes
}

func (o outcome) describe(file string) string {
	return fmt.Sprintf("%s %s %s %s line %d\n\t%.3000s\n\t%s\n", o.verdict, o.kind, file, o.id(), o.line, strings.Join(strings.Fields(o.text), " "), o.detail)
}

// check prints the totals, and holds the refusals of a whole run to their limit.
func (r *results) check(t *testing.T, whole bool) {
	counts := map[kind]map[verdict]int{read: {}, write: {}, define: {}}
	var details []string
	byMariaDB := map[kind]int{}
	for file, outcomes := range r.outcomes {
		for _, o := range outcomes {
			counts[o.kind][o.verdict]++
			if o.byMariaDB && o.verdict != unset && o.verdict != accepted {
				byMariaDB[o.kind]++
			}
			if o.detail != "" {
				details = append(details, o.describe(file))
			}
		}
	}
	for _, k := range []kind{read, write, define} {
		n := counts[k]
		total := n[same] + n[open] + n[listed] + n[wrong] + n[refused] + n[crashed]
		percent := 100 * float64(n[refused]) / float64(max(total, 1))
		fmt.Printf("corpus: %d %ss (%d judged by MariaDB): %d the same, %d left open by SQL, %d listed, %d wrong, %d crashed, %d refused (%.2f%%); not counted: %d\n",
			total, k, byMariaDB[k], n[same], n[open], n[listed], n[wrong], n[crashed], n[refused], percent, n[unset]+n[accepted])
		if whole && k == read && percent >= mostRefusedPercent {
			t.Errorf("%d%% or more of the reads are refused", mostRefusedPercent)
		}
	}
	if *report != "" {
		slices.Sort(details)
		if err := os.WriteFile(*report, []byte(strings.Join(details, "")), 0o644); err != nil {
			t.Error(err)
		}
	}
}
