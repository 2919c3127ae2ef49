package storage_test

import (
	"testing"
	"time"

	"github.com/varvedb/varve/internal/lab/simstore"
)

// The commit has its place in the log when its session ends, and becomes durable only later.
func TestALockedTableDoesNotChangeByTheCommitOfASessionThatWasKilled(t *testing.T) {
	onSlowStore(t, func(f *fixture, _ *simstore.Store) {
		f.exec("update t set k = 1 where id = 2")
		writer, ended := f.connect(), make(chan string)
		go func() { ended <- writer.answer("update t set k = k + 1 where id = 2") }()
		time.Sleep(20 * time.Millisecond)
		writer.Kill()
		<-ended
		f.exec("lock tables t write")
		before := f.answer("select k from t where id = 2")
		time.Sleep(5 * time.Second)
		f.expect("select k from t where id = 2", before)
	})
}

func TestALockedTableGetsNoTriggerFromAnotherSession(t *testing.T) {
	onSlowStore(t, func(f *fixture, _ *simstore.Store) {
		f.exec("create trigger old before insert on t for each row set new.k = 1", "lock tables t write")
		other := f.connect()
		other.expect("create trigger new before insert on t for each row set new.k = 2", "error 1205")
		other.expect("drop trigger old", "error 1205")
	})
}
