package anysql

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/go-sql-driver/mysql"

	"github.com/varvedb/varve/internal/lab/verify/record"
	"github.com/varvedb/varve/internal/lab/verify/workload"
	"github.com/varvedb/varve/internal/sql/spill"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/tenant/quota"
	"github.com/varvedb/varve/internal/txn"
)

// The causes are told apart by their messages, so these are the server's own.
func TestALackOfResourcesNeedsItsCause(t *testing.T) {
	for _, c := range []struct {
		cause     error
		uploaders int64
		fair      bool
		unless    string
	}{
		{txn.ErrUploadBacklog, 32, true, ""},
		{txn.ErrUploadBacklog, 3, false, ""},
		{txn.ErrHoldingUp, 32, false, record.AnyFault},
		{spill.ErrFailed, 32, false, "bad-disk"},
		{spill.ErrFull, 32, false, ""},
		{quota.ErrNoPacketMemory, 32, false, ""},
	} {
		sent := sqlerr.Translate(c.cause)
		err := fmt.Errorf("a statement: %w", &mysql.MySQLError{Number: uint16(sent.Num), Message: sent.Message})
		if fair, unless := judgeError(err, c.uploaders); fair != c.fair || unless != c.unless {
			t.Errorf("%v with %d uploaders: fair is %t, unless %q", err, c.uploaders, fair, unless)
		}
	}
}

func TestAFairErrorIsABreachLongAfterTheLoadHasEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "record.json.gz")
		writer, err := record.Create(path, record.Header{})
		if err != nil {
			t.Fatal(err)
		}
		a := &Application{Config: Config{Config: workload.Config{Patience: time.Minute, Record: writer}}}
		failAfter := func(pause time.Duration, text string) {
			time.Sleep(pause)
			a.newClient(t.Context()).failed(errors.New(text))
		}
		failAfter(5*time.Minute, "under load")
		a.finishingSince.Store(int64(writer.Now()))
		failAfter(59*time.Second, "in time")
		failAfter(2*time.Second, "too late")
		if err := writer.Close(); err != nil {
			t.Fatal(err)
		}
		r, err := record.Load(path)
		if err != nil {
			t.Fatal(err)
		}
		if len(r.Alarms) != 1 || r.Alarms[0].Rule != serviceReturns || !strings.HasSuffix(r.Alarms[0].Text, "too late") {
			t.Errorf("the alarms are %v", r.Alarms)
		}
	})
}
