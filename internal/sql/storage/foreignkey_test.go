package storage_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/lab/simstore"
)

// One trip for each key would take 12.5 s of this virtual time.
func TestColdForeignKeysAreCheckedTogether(t *testing.T) {
	onSlowStore(t, func(f *fixture, store *simstore.Store) {
		const rows, touched = 10_000, 100
		f.exec("create table parent (id int primary key, padding blob)",
			"create table wide (parent int primary key, padding blob, foreign key (parent) references parent (id))",
			"create table child (id int primary key, parent int, foreign key (parent) references parent (id))")
		for table, step := range map[string]int{"parent": 1, "wide": 2} {
			f.exec("set foreign_key_checks = 0")
			f.load(table, rows, func(i int) string {
				padding := make([]byte, 400)
				rand.NewChaCha8([32]byte{byte(i), byte(i >> 8)}).Read(padding)
				return fmt.Sprintf("%d, x'%x'", step*i, padding)
			})
		}
		f.checkpoint()
		store.SetFaults(simstore.Faults{Latency: simstore.Fixed(125 * time.Millisecond)})
		var tuples, childless []string
		for i := range touched {
			tuples = append(tuples, fmt.Sprintf("(%d, %d)", i, 2+i*rows/touched))
			childless = append(childless, fmt.Sprint(1+i*rows/touched))
		}
		for _, query := range []string{
			"insert into child values " + strings.Join(tuples, ", "),
			"update child set parent = parent + 2",
			"delete from parent where id in (" + strings.Join(childless, ", ") + ")",
		} {
			f.crash()
			f.exec("select * from parent where id = 2", "select * from wide where parent = 2")
			began := time.Now()
			f.expect(query, fmt.Sprint("ok ", touched))
			t.Logf("%.20s: %v", query, time.Since(began))
			if time.Since(began) > 2*time.Second {
				t.Error("too slow")
			}
		}
	})
}

// The search for a parent or for children takes no lock, so validation alone keeps out an orphan.
func TestNoOrphanComesOfARace(t *testing.T) {
	for _, action := range []string{"restrict", "cascade", "set null"} {
		f := newFixture(t)
		f.exec("create table parent (id int primary key)",
			"create table child (id int auto_increment primary key, parent int, foreign key (parent) references parent (id) on delete "+action+" on update "+action+")")
		var group sync.WaitGroup
		for seed := range uint64(6) {
			c, random := f.connect(), rand.New(rand.NewPCG(seed, 0))
			group.Go(func() {
				for range 60 {
					c.answer("begin")
					for range 2 {
						c.answer(fmt.Sprintf([]string{
							"insert into parent values (%d)", "delete from parent where id = %d", "update parent set id = 2 - id where id = %d",
							"insert into child (parent) values (%d)", "delete from child where parent = %d",
						}[random.IntN(5)], random.IntN(3)))
					}
					c.answer("commit")
					if orphans := c.answer("select id from child where parent not in (select id from parent) and parent is not null"); orphans != "" {
						t.Errorf("on %s, these have no parent: %s", action, orphans)
						return
					}
				}
			})
		}
		group.Wait()
		f.verify()
	}
}
