package session_test

import (
	"testing"

	"github.com/varvedb/varve/internal/lab/simstore"
)

// Only the operator has asked for provisional reads.
func TestKnownBugAGlobalSettingShowsNoCommitThatIsNotDurable(t *testing.T) {
	// Shows as: the reader saw a commit whose writer got error
	withSlowLog(t, func(l *slowLog) {
		const impatient = "set varve_store_timeout = 1"
		defer l.must(l.connect("set global varve_durable_reads = 0"), "set global varve_durable_reads = auto")
		reader, writer := l.connect("use d", impatient, "begin"), l.connect("use d", impatient)
		l.store.SetOutage("node", simstore.Refuse)
		committed := l.start(writer, "update t set n = 77 where id = 1")
		if read, told := replyTo(reader, "select n from t where id = 1"), <-committed; read == "[[77]]" {
			l.Errorf("the reader saw a commit whose writer got %s", told)
		}
	})
}
