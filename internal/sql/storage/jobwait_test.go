package storage_test

import (
	"strings"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/lab/simstore"
)

func TestARewriteReplaysAnIdleWriter(t *testing.T) {
	for _, change := range []string{"modify k decimal(10, 2)", "drop primary key"} {
		for _, write := range []string{"update t set k = -5 where id = 1", "insert t (id, k) values (0, -5)", "update t set k = if(id = 1, -5, k + 1) where id < 600"} {
			onSlowStore(t, func(f *fixture, _ *simstore.Store) {
				idle := f.connect()
				idle.exec("use d", "begin", write)
				f.exec("set lock_wait_timeout = 60", "alter table t "+change)
				idle.exec("commit")
				f.expect("select count(*) from t where k = -5", "1")
				f.expectNoJob()
			})
		}
	}
}

func TestARewriteThatWaitsForALockHoldsUpNobodyElse(t *testing.T) {
	for _, change := range []string{"force", "drop primary key"} {
		for _, clause := range []string{"for update", "for share"} {
			onSlowStore(t, func(f *fixture, _ *simstore.Store) {
				idle := f.connect()
				idle.exec("use d", "begin", "select id from t where id = 1 "+clause)
				f.exec("set lock_wait_timeout = 5")
				if answer := f.answer("alter table t " + change); !strings.Contains(answer, "1205") {
					t.Errorf("with a short timeout: %s", answer)
				}
				altered := f.inBackground("alter table t " + change)
				for range 40 {
					time.Sleep(time.Second)
					began := time.Now()
					f.exec("update t set k = k + 1 where id = 900")
					if took := time.Since(began); took > time.Second {
						t.Errorf("%s, %s: a writer of another row waited %v", change, clause, took)
						break
					}
				}
				f.expect("select id from t where id = 1 for update skip locked", "")
				idle.exec("commit")
				if answer := altered(); !strings.HasPrefix(answer, "ok") {
					t.Error(answer)
				}
				f.expectNoJob()
			})
		}
	}
}

func TestARewriteEndsAmongLongLocksThatOverlap(t *testing.T) {
	onSlowStore(t, func(f *fixture, _ *simstore.Store) {
		stop, stopped := make(chan struct{}), make(chan struct{})
		for _, id := range []string{"1", "2"} {
			c := f.connect()
			c.exec("use d")
			go func() {
				for {
					c.answer("begin")
					c.answer("select id from t where id = " + id + " for update")
					select {
					case <-time.After(4 * time.Second):
					case <-stop:
						c.answer("rollback")
						stopped <- struct{}{}
						return
					}
				}
			}()
			time.Sleep(2 * time.Second)
		}
		began := time.Now()
		f.exec("alter table t force")
		if took := time.Since(began); took > 20*time.Second {
			t.Errorf("among transactions of 4 s it took %v", took)
		}
		close(stop)
		<-stopped
		<-stopped
	})
}

func TestARewriteWaitsLongerThanForARowLock(t *testing.T) {
	for _, change := range []string{"force", "drop primary key"} {
		onSlowStore(t, func(f *fixture, _ *simstore.Store) {
			idle := f.connect()
			idle.exec("use d", "begin", "select id from t where id = 1 for update")
			altered := f.inBackground("alter table t " + change)
			time.Sleep(2 * time.Minute)
			idle.exec("commit")
			if answer := altered(); !strings.HasPrefix(answer, "ok") {
				t.Errorf("%s: %s", change, answer)
			}
		})
	}
}

func TestARewriteStopsWaitingForALockWhenItsTableGoes(t *testing.T) {
	for _, change := range []string{"force", "drop primary key"} {
		for _, removal := range []string{"drop table t", "rename table t to gone"} {
			onSlowStore(t, func(f *fixture, _ *simstore.Store) {
				idle := f.connect()
				idle.exec("use d", "begin", "select id from t where id = 1 for update")
				c, altered := f.connect(), make(chan string, 1)
				c.exec("set innodb_lock_wait_timeout = 300, lock_wait_timeout = 300")
				go func() { altered <- c.answer("alter table t " + change) }()
				time.Sleep(20 * time.Second)
				f.exec(removal)
				removed := time.Now()
				if answer := <-altered; !strings.Contains(answer, "1146") || time.Since(removed) > time.Minute {
					t.Errorf("%s, %v after %s: %s", change, time.Since(removed), removal, answer)
				}
			})
		}
	}
}
