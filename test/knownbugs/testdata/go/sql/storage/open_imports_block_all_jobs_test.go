package storage_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/lab/simstore"
)

// Another database keeps two imports open, with one row a minute for each.
func TestKnownBugAnIndexIsBuiltBesideAnotherTenantsImports(t *testing.T) {
	withSortedJobs(t, func(f *fixture, _ *simstore.Store) {
		hog := f.connect()
		hog.exec("create database hog", "use hog")
		tables := []string{"a", "b"}
		var started []chan string
		for _, table := range tables {
			hog.exec("create table " + table + " (id int primary key)")
		}
		for _, table := range tables { // a fix may make the second wait, or refuse it
			c, answer := f.connect(), make(chan string, 1)
			c.exec("use hog")
			go func() { answer <- c.answer("alter table " + table + " start import 'x'") }()
			time.Sleep(10 * time.Second)
			started = append(started, answer)
		}

		built := make(chan string, 1)
		c := f.connect()
		go func() { built <- c.answer("create index k on t (k)") }()
		for minute := 0; minute < 120 && len(built) == 0; minute++ {
			for i, table := range tables {
				if len(started[i]) > 0 {
					hog.answer(fmt.Sprint("set varve_import_chunk = ", minute))
					hog.answer(fmt.Sprintf("insert into %s values (%d)", table, minute))
				}
			}
			time.Sleep(time.Minute)
		}
		if len(built) == 0 {
			f.t.Errorf("after two hours, the build of an index of %d rows is still %+v", bigRows, f.database().Jobs())
		}
		time.Sleep(time.Hour) // the imports lapse
		if answer := <-built; answer != "ok 0" {
			f.t.Error(answer)
		}
	})
}
