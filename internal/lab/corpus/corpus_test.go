package corpus

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
)

var (
	suiteDir = flag.String("suite", "", "the directory of MariaDB's tests, such as /usr/share/mysql/mysql-test")
	binary   = flag.String("varve", "", "a varve binary to test in place of this tree")
	report   = flag.String("report", "", "a file to write every difference and refusal to")
)

const (
	dialectFile        = "testdata/dialect.txt"
	mostRefusedPercent = 5
)

// files are those of the suite's main directory that are about relational queries and writes.
var files = strings.Fields(`
	select select_found join* subselect* subquery_merge derived* cte_nonrecursive cte_recursive union* intersect* except* brackets
	group_by* group_min_max* having* distinct count_distinct sum_distinct order_by* limit olap win win_* view view_alias
	range* row null* func_in func_group* func_gconcat func_if func_equal case table_elim in_subq_cond_pushdown opt_tvc
	alias key_diff negation_elimination
	insert insert_select insert_update replace update update_innodb delete multi_update single_delete_update`)

// TestCorpus plays each file to servers of its own. To look into one:
//
//	make corpus FLAGS='-run /^having$$ -report /tmp/report'
func TestCorpus(t *testing.T) {
	if *suiteDir == "" {
		t.Skip("make corpus runs this")
	}
	daemon, err := exec.LookPath("mariadbd")
	if err != nil {
		daemon = "/usr/sbin/mariadbd"
	}
	names, listed := fileNames(t), readDialect(t)
	results := &results{outcomes: map[string][]outcome{}}
	t.Cleanup(func() { results.check(t, len(results.outcomes) == len(names)) })
	for _, name := range names {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			maria := startMariaDB(t, daemon)
			p := &pair{maria: connect(t, maria), shuffler: connect(t, maria), varve: connect(t, startVarve(t, *binary))}
			defer func() { results.add(t, name, p.outcomes, listed) }()
			p.begin()
			for _, s := range readScript(*suiteDir, name) {
				p.play(s)
			}
		})
	}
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

// readDialect returns the set of each listed statement's file and id.
func readDialect(t *testing.T) map[[2]string]bool {
	text, err := os.ReadFile(dialectFile)
	if err != nil {
		t.Fatal(err)
	}
	listed := map[[2]string]bool{}
	for line := range strings.Lines(string(text)) {
		if fields := strings.Fields(line); len(fields) > 0 && fields[0] != "#" {
			for _, id := range fields[1:] {
				listed[[2]string{fields[0], id}] = true
			}
		}
	}
	return listed
}

type results struct {
	mu       sync.Mutex
	outcomes map[string][]outcome // by file
}

func (r *results) add(t *testing.T, file string, outcomes []outcome, listed map[[2]string]bool) {
	for i, o := range outcomes {
		if o.verdict == wrong && listed[[2]string{file, o.id()}] {
			outcomes[i].verdict = dialect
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
	for file, outcomes := range r.outcomes {
		for _, o := range outcomes {
			counts[o.kind][o.verdict]++
			if o.detail != "" {
				details = append(details, o.describe(file))
			}
		}
	}
	for _, k := range []kind{read, write, define} {
		n := counts[k]
		total := n[same] + n[open] + n[dialect] + n[wrong] + n[refused] + n[crashed]
		percent := 100 * float64(n[refused]) / float64(max(total, 1))
		fmt.Printf("corpus: %d %ss: %d the same, %d left open by SQL, %d of MariaDB's dialect, %d wrong, %d crashed, %d refused (%.2f%%); not counted: %d\n",
			total, k, n[same], n[open], n[dialect], n[wrong], n[crashed], n[refused], percent, n[unset]+n[accepted])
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
