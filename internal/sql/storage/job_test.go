package storage_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/session"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/txn"
)

// withSortedJobs is onSlowStore for a table that is treated as a huge one.
func withSortedJobs(t *testing.T, test func(*fixture, *simstore.Store)) {
	defer storage.SortEveryJob()()
	onSlowStore(t, test)
}

// awaitPhase returns the first job that is seen in a phase, having done at least so much of it.
func (f *fixture) awaitPhase(phase string, done int64) storage.JobStatus {
	f.t.Helper()
	d := f.database()
	for deadline := time.Now().Add(5 * time.Minute); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		for _, job := range d.Jobs() {
			if job.Phase == phase && job.Done >= done {
				return job
			}
		}
	}
	f.t.Fatalf("no job came to be %s", phase)
	return storage.JobStatus{}
}

// expectNoJob waits until no trace of a job is left.
func (f *fixture) expectNoJob() {
	f.t.Helper()
	f.verify()
	time.Sleep(time.Second)
	if jobs, holds := f.database().Jobs(), f.db().Manifest().Jobs; len(jobs)+len(holds) > 0 {
		f.t.Errorf("there are still the jobs %v, and the holds %v", jobs, holds)
	}
}

func TestWritersWaitBrieflyForEveryKindOfJob(t *testing.T) {
	statements := []string{
		"alter table t add index k (k, s), add unique u (u)",
		"alter table t modify k decimal(10, 2), add c char(36) default (uuid()), lock = none",
		"alter table t drop primary key, add primary key (s, id), add unique (id), lock = none",
	}
	for name, on := range map[string]func(*testing.T, func(*fixture, *simstore.Store)){"by commits": onSlowStore, "sorted": withSortedJobs} {
		t.Run(name, func(t *testing.T) {
			on(t, func(f *fixture, _ *simstore.Store) {
				stop := f.churn()
				f.exec(statements...)
				if longest := stop(); longest > time.Second {
					t.Errorf("a writer waited %v", longest)
				}
				f.expectNoJob()
				if ingested := f.db().Manifest().Checkpoint.Ingested > 0; ingested != (name == "sorted") {
					t.Errorf("ingested is %v", ingested)
				}
			})
		})
	}
}

// A lock on the guard holds the job up between its last free round and the pause: briefly, or for longer than a pause may last.
func TestAWriteJustBeforeTheGuardClosesIsInTheIndex(t *testing.T) {
	for _, delay := range []time.Duration{0, 3 * time.Second} {
		onSlowStore(t, func(f *fixture, _ *simstore.Store) {
			obstacle := f.database().Manager().Begin(txn.Options{})
			defer obstacle.Abort()
			const rowsOfT = catalog.ID(1)
			if err := obstacle.Lock(f.t.Context(), kv.Point(rowsOfT.GuardKey()), txn.Access{Mode: txn.Share, Explicit: true}); err != nil {
				f.t.Fatal(err)
			}
			built := f.inBackground("create index k on t (k)")
			f.awaitPhase("catching up", 0)
			f.exec("update t set k = 1000 where id = 1")
			time.Sleep(delay)
			obstacle.Abort()
			if answer := built(); answer != "ok 0" {
				f.t.Fatal(answer)
			}
			f.expect("select id from t force index (k) where k = 1000", "1")
			f.expectNoJob()
		})
	}
}

func TestRewritesThatNumberRowsMakeWritersWait(t *testing.T) {
	withSortedJobs(t, func(f *fixture, _ *simstore.Store) {
		f.exec("delete from t where id > 1500", "alter table t drop primary key")
		altered := f.inBackground("alter table t add n int auto_increment primary key")
		f.awaitPhase("reading rows", 0)
		f.exec("insert into t (id) values (0)")
		if answer := altered(); answer != "ok 0" {
			f.t.Fatal(answer)
		}
		f.expect("select count(*), sum(n = id), max(n) from t", "1501 | 1500 | 1501")
		f.expectNoJob()
	})
}

func TestSortedJobsNameWhatIsWrong(t *testing.T) {
	withSortedJobs(t, func(f *fixture, _ *simstore.Store) {
		f.exec("delete from t where id > 1500", "update t set u = 7, s = 'row 7' where id = 1200")
		for statement, want := range map[string]string{
			"create unique index u on t (u)":                      "Duplicate entry '7' for key 't.u'",
			"create unique index s on t (s(10))":                  "Duplicate entry 'row 7' for key 't.s'",
			"alter table t drop primary key, add primary key (s)": "Duplicate entry 'row 7' for key 't.PRIMARY'",
			"alter table t modify s char(7)":                      "column 's' at row 1000",
		} {
			if _, err := f.Query(statement); err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("%s: %v", statement, err)
			}
		}
		f.expectNoJob()
	})
}

// A row that breaks a rule in the making is let in at any step of a sorted job, and the rule is not made.
func TestWriterSpoilsASortedJob(t *testing.T) {
	withSortedJobs(t, func(f *fixture, _ *simstore.Store) {
		for _, phase := range []string{"waiting", "reading rows", "merging runs", "writing pages"} {
			for _, c := range []struct{ write, refusal string }{
				{"update t set u = 2 where id = 1", "error 1062"},
				{"update t set k = null where id = 1", "error 1138"},
				{"update t set k = -1 where id = 1", "error 3819"},
			} {
				ddl := f.inBackground("alter table t add unique (u), modify k int not null, add check (k >= 0)")
				f.awaitPhase(phase, 0)
				f.expect(c.write, "ok 1")
				if answer := ddl(); answer != c.refusal {
					t.Errorf("after %s while %s: %s", c.write, phase, answer)
				}
				f.exec("update t set k = 1, u = 1 where id = 1")
			}
		}
		f.expectNoJob()
	})
}

// The write comes after the checkpoint that the job reads has been cut, so only catching up can find it.
func TestWriterSpoilsAJobThatOnlyChecks(t *testing.T) {
	for _, c := range []struct{ ddl, write, refusal string }{
		{"alter table t modify k int not null", "update t set k = null where id = 1", "error 1138"},
		{"alter table t add n int default 0, add check (k + n >= 0)", "update t set k = -1 where id = 1", "error 3819"},
	} {
		withSortedJobs(t, func(f *fixture, _ *simstore.Store) {
			ddl := f.inBackground(c.ddl)
			f.awaitPhase("waiting", 0)
			f.expect(c.write, "ok 1")
			if answer := ddl(); answer != c.refusal {
				t.Errorf("%s after %s: %s", c.ddl, c.write, answer)
			}
			f.expectNoJob()
		})
	}
}

const longRewrite = "alter table t modify k decimal(10, 2), add unique (u)"

// interruptJob leaves longRewrite paused on a new node, and returns it.
func (f *fixture) interruptJob(phase string) storage.JobStatus {
	return f.interrupt(longRewrite, phase)
}

func (f *fixture) interrupt(statement, phase string) storage.JobStatus {
	answer := f.inBackground(statement)
	f.awaitPhase(phase, 1)
	f.start()
	f.db() // takes the database over
	if answer := answer(); strings.HasPrefix(answer, "ok") {
		f.t.Fatal("the statement has outlived its node")
	}
	return f.awaitPhase(storage.PausedPhase, 0)
}

func TestTheSameStatementResumesAJob(t *testing.T) {
	for _, phase := range []string{"reading rows", "writing pages"} {
		withSortedJobs(t, func(f *fixture, _ *simstore.Store) {
			paused := f.interruptJob(phase)
			f.exec("update t set u = -u where id % 10 = 0", "delete from t where id % 10 = 1")
			answer := f.inBackground(longRewrite)
			if resumed := f.awaitPhase("writing pages", 0); resumed.ID != paused.ID {
				t.Errorf("job %d was paused, and job %d is running", paused.ID, resumed.ID)
			}
			if answer := answer(); answer != fmt.Sprint("ok ", bigRows) {
				f.t.Fatal(answer)
			}
			f.expect("select count(*), sum(u < 0) from t force index (u) where u is not null", fmt.Sprint(bigRows*9/10, " | ", bigRows/10))
			f.expectNoJob()
		})
	}
}

func TestAResumedJobJudgesOnlyTheRowsThatAreThere(t *testing.T) {
	for deleted, want := range map[int]string{7: fmt.Sprint("ok ", bigRows-1), 8: "error 1062"} {
		withSortedJobs(t, func(f *fixture, _ *simstore.Store) {
			f.exec(fmt.Sprint("update t set u = 7 where id = ", bigRows-1)) // which only the merge of the runs finds
			f.interruptJob("reading rows")
			f.exec(fmt.Sprint("delete from t where id = ", deleted))
			f.expect(longRewrite, want)
			f.expectNoJob()
		})
	}
}

// Every row begins with the same time, so rows that two sessions had converted in different ways would differ.
func TestARewriteIsResumedOnlyWhereItsRowsWouldBeTheSame(t *testing.T) {
	const toDatetime = "alter table t modify at datetime"
	for _, c := range []struct {
		statement, setting string
		resumes            bool
		value, want        string
	}{
		{toDatetime, "group_concat_max_len = 4", true, "at", "2020-01-01 10:00:00"},
		{toDatetime, "time_zone = '+05:00'", false, "at", "2020-01-01 15:00:00"},
		{toDatetime, "sql_mode = ''", false, "at", "2020-01-01 10:00:00"},
		{toDatetime + ", add y year default (69.5e0)", "group_concat_max_len = 4", true, "y", "2069"},
		{toDatetime + ", add c int as (hour(at)) stored", "time_zone = '+05:00'", false, "c", "15"},
	} {
		t.Run(c.statement+" after "+c.setting, func(t *testing.T) {
			withSortedJobs(t, func(f *fixture, _ *simstore.Store) {
				f.exec("alter table t add at timestamp default '2020-01-01 10:00:00'")
				paused := f.interrupt(c.statement, "writing pages")
				second, answer := f.connect(), make(chan string, 1)
				second.exec("set " + c.setting)
				go func() { answer <- second.answer(c.statement) }()
				if resumes := f.awaitPhase("writing pages", 0).ID == paused.ID; resumes != c.resumes {
					f.t.Errorf("resumes is %v", resumes)
				}
				if got := <-answer; got != fmt.Sprint("ok ", bigRows) {
					f.t.Fatal(got)
				}
				second.expect("select "+c.value+", count(*) from t group by 1", fmt.Sprint(c.want, " | ", bigRows))
				time.Sleep(2 * time.Minute) // for a job that was not resumed to be given up
				f.expectNoJob()
			})
		})
	}
}

func TestAResumedRewriteCountsEachRowOnce(t *testing.T) {
	for _, phase := range []string{"reading rows", "writing pages"} {
		withSortedJobs(t, func(f *fixture, _ *simstore.Store) {
			f.interruptJob(phase)
			result, err := f.Query(longRewrite)
			if err != nil {
				f.t.Fatal(err)
			}
			if got, want := fmt.Sprint(result.OK.Info), fmt.Sprintf("Records: %d  Duplicates: 0  Warnings: 0", bigRows); got != want {
				f.t.Errorf("after a pause while %s, the summary is %q, want %q", phase, got, want)
			}
			f.expectNoJob()
		})
	}
}

// A statement whose database is closed under it, as in a move, is run again by its session.
func TestAJobGoesOnInTheNextTenure(t *testing.T) {
	withSortedJobs(t, func(f *fixture, _ *simstore.Store) {
		answer := f.inBackground(longRewrite)
		before := f.awaitPhase("writing pages", 1)
		if err := f.db().Close(f.t.Context()); err != nil {
			f.t.Fatal(err)
		}
		if after := f.awaitPhase("writing pages", 1); after.ID != before.ID {
			t.Errorf("job %d has replaced job %d", after.ID, before.ID)
		}
		if answer := answer(); answer != fmt.Sprint("ok ", bigRows) {
			f.t.Fatal(answer)
		}
		f.expectNoJob()
	})
}

func TestAPausedJobIsGivenUp(t *testing.T) {
	for name, giveUp := range map[string]func(*fixture, storage.JobStatus){
		"when it is cancelled": func(f *fixture, job storage.JobStatus) {
			if err := f.database().CancelJob(f.t.Context(), job.ID, time.Minute); err != nil {
				f.t.Fatal(err)
			}
		},
		"when its table changes": func(f *fixture, _ storage.JobStatus) {
			f.exec("alter table t add c int")
			time.Sleep(2 * time.Minute)
		},
		"after a day": func(f *fixture, _ storage.JobStatus) { time.Sleep(25 * time.Hour) },
	} {
		t.Run(name, func(t *testing.T) {
			withSortedJobs(t, func(f *fixture, _ *simstore.Store) {
				giveUp(f, f.interruptJob("reading rows"))
				f.expectNoJob()
			})
		})
	}
}

func TestACopyAbandonsAJob(t *testing.T) {
	withSortedJobs(t, func(f *fixture, _ *simstore.Store) {
		f.interruptJob("writing pages")
		id := base.NewDatabaseID()
		if _, err := f.db().Branch(f.t.Context(), id); err != nil {
			f.t.Fatal(err)
		}
		copied := dbtest.OpenIn(f.t, dbtest.NewEnv(f.t, f.bucket), id, db.Options{})
		d := storage.NewDatabase("copy", txn.NewManager(copied), func(context.Context) (bool, error) { return false, nil })
		defer d.Close()
		time.Sleep(10 * time.Second)
		snapshot, err := copied.Snapshot()
		if err != nil {
			f.t.Fatal(err)
		}
		defer snapshot.Close()
		if report, err := storage.Verify(f.t.Context(), snapshot, copied.ReadBlob); err != nil || report.Jobs > 0 || report.Problems != nil {
			t.Errorf("the copy has %+v, %v", report, err)
		}
	})
}

func TestARunningJobCanBeCancelled(t *testing.T) {
	withSortedJobs(t, func(f *fixture, _ *simstore.Store) {
		c := f.connectWith(session.Conn{ID: 77})
		for phase, cancel := range map[string]func(storage.JobStatus){
			"reading rows":  func(storage.JobStatus) { f.exec("kill query 77") },
			"writing pages": func(job storage.JobStatus) { f.database().CancelJob(f.t.Context(), job.ID, time.Minute) },
		} {
			answer := make(chan string)
			go func() { answer <- c.answer(longRewrite) }()
			cancel(f.awaitPhase(phase, 1))
			if got := <-answer; got != "error 1317" {
				t.Errorf("cancelled while %s: %s", phase, got)
			}
			f.expectNoJob()
		}
	})
}

func TestTruncateAndDropDuringASortedJob(t *testing.T) {
	for statement, want := range map[string]string{"truncate t": "ok 0", "drop table t": "error 1146"} {
		withSortedJobs(t, func(f *fixture, _ *simstore.Store) {
			ddl := f.inBackground(longRewrite)
			f.awaitPhase("merging runs", 0)
			f.exec(statement)
			if answer := ddl(); answer != want {
				t.Errorf("after %s: %s", statement, answer)
			}
			time.Sleep(2 * time.Minute)
			f.expectNoJob()
			if report := f.verify(); report.Rows+report.Entries != 0 {
				t.Errorf("after %s: %+v", statement, report)
			}
		})
	}
}

func TestASortedRewriteKeepsAndMakesLargeValues(t *testing.T) {
	withSortedJobs(t, func(f *fixture, _ *simstore.Store) {
		f.exec("delete from t where id > 1100", "alter table t add b longblob",
			"update t set b = repeat(id, 70000) where id <= 3")
		ddl := f.inBackground("alter table t modify k decimal(10, 2), add g longblob as (concat(b, 'x')) stored")
		f.awaitPhase("writing pages", 0)
		f.exec("update t set b = repeat(id, 70000) where id = 4", "delete from t where id = 1")
		if answer := ddl(); answer != "ok 1100" {
			f.t.Fatal(answer)
		}
		f.checkpoint()
		f.crash()
		f.expect("select id from t where b = repeat(id, 70000) and g = concat(b, 'x')", "2\n3\n4")
		f.expectNoJob()
	})
}

// Other databases' jobs may keep the node busy for hours.
func TestWritersDoNotWaitWhileARewriteWaitsItsTurn(t *testing.T) {
	withSortedJobs(t, func(f *fixture, _ *simstore.Store) {
		f.exec("delete from t where id > 1100")
		var others []func()
		for range 2 {
			_, release, err := f.db().AdmitJob(f.t.Context())
			if err != nil {
				f.t.Fatal(err)
			}
			others = append(others, release)
		}
		altered := f.inBackground("alter table t drop primary key")
		f.awaitPhase("waiting", 0)
		time.Sleep(time.Second)
		if answer := f.answer("update t set k = -1 where id = 1"); answer != "ok 1" {
			f.t.Error(answer)
		}
		for _, release := range others {
			release()
		}
		if answer := altered(); answer != "ok 0" {
			f.t.Fatal(answer)
		}
		f.expectNoJob()
	})
}

// The job reads rows that were written after its description of the table was replaced.
func TestAJobDoesNotFailForARuleThatHasBeenDropped(t *testing.T) {
	for _, c := range []struct{ rule, ddl, drop, write string }{
		{"modify k int not null", "add index (s)", "modify k int", "k = null"},
		{"add constraint c check (k >= 0)", "add check (id > 0)", "drop check c", "k = -1"},
	} {
		onSlowStore(t, func(f *fixture, _ *simstore.Store) {
			f.exec("delete from t where id > 1100", "alter table t "+c.rule)
			obstacle := f.database().Manager().Begin(txn.Options{})
			defer obstacle.Abort()
			const rowsOfT = catalog.ID(1)
			if err := obstacle.Lock(f.t.Context(), kv.Point(rowsOfT.GateKey()), txn.Access{Mode: txn.Share, Explicit: true}); err != nil {
				f.t.Fatal(err)
			}
			ddl := f.inBackground("alter table t " + c.ddl)
			f.awaitPhase("catching up", 0)
			f.exec("alter table t "+c.drop, "update t set "+c.write+" where id = 1")
			obstacle.Abort()
			if answer := ddl(); answer != "ok 0" {
				t.Errorf("%s, overtaken by %s: %s", c.ddl, c.drop, answer)
			}
			f.expectNoJob()
		})
	}
}
