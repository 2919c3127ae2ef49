package wire_test

import (
	"fmt"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"

	"github.com/varvedb/varve/internal/sql/wire"
)

// The check of a foreign key reads the whole parent row and takes no lock, and LOAD DATA cannot be replayed. So a
// load never commits while any column of one of its parents keeps changing. InnoDB makes the updates wait instead.
func TestKnownBugLoadDataNeverCommitsBesideABusyParent(t *testing.T) {
	r := newRig(t, wire.Config{})
	loader, viewer := r.dial("root@/d"), r.dial("root@/d")
	loader.must("create table photos (id int primary key, views int)", "insert into photos values (1, 0)",
		"create table tags (id int primary key, photo int, foreign key (photo) references photos (id))")
	var file strings.Builder
	for i := range 50000 {
		fmt.Fprintf(&file, "%d\t1\n", i)
	}
	mysql.RegisterReaderHandler("t33", func() io.Reader { return strings.NewReader(file.String()) })

	var stop atomic.Bool
	var viewing sync.WaitGroup
	defer viewing.Wait()
	defer stop.Store(true)
	viewing.Go(func() {
		for ; !stop.Load(); time.Sleep(10 * time.Millisecond) {
			viewer.run("update photos set views = views + 1 where id = 1")
		}
	})

	var got []string
	for range 10 {
		if got = append(got, r.dial("root@/d").run("load data local infile 'Reader::t33' into table tags")); got[len(got)-1] == "ok" {
			return
		}
	}
	t.Errorf("ten tries gave %v", got)
}
