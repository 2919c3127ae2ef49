package wire_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"github.com/varvedb/varve/internal/sql/wire"
)

// Drivers compute the ids of an INSERT's rows from the first. The clients here draw enough numbers
// for the counter to set marks ahead, and those in a transaction collide on one row, and are replayed.
func TestRowsOfOneInsertGetConsecutiveIDs(t *testing.T) {
	const clients, rounds = 8, 15
	r := newRig(t, wire.Config{})
	root := r.dial("root@/d").must(
		"create table t (id bigint primary key auto_increment, statement int, position int, key (statement))",
		"create table hot (id int primary key, n int)", "insert into hot values (1, 0)")
	var group sync.WaitGroup
	for i := range clients {
		step, inTransaction := 1+i%3, i%2 == 0
		c := r.dial("root@/d").must(fmt.Sprint("set auto_increment_increment = ", step))
		group.Go(func() {
			for round := range rounds {
				statement, rows := i*rounds+round, 2+rand.N([]int{10, 300}[round%2]) // the long ones are abridged
				first, err := insertNumbered(c, statement, rows, inTransaction)
				if err != nil {
					t.Error(err)
					return
				}
				c.expect(fmt.Sprintf("(%d)", rows), "select count(*) from t where statement = ? and id = ? + position * ?", statement, first, step)
			}
		})
	}
	group.Wait()

	// Whatever the others happened to do, this one is replayed after more numbers have been drawn.
	replayed, restarts := r.dial("root@/d").must("begin", "select id from hot"), r.engine.Stats().Restarts
	first, err := insertNumbered(replayed, -1, 5, false)
	if err != nil {
		t.Fatal(err)
	}
	root.must("insert into t values (), ()", "update hot set n = n + 1")
	replayed.must("commit")
	root.expect("(5)", "select count(*) from t where statement = -1 and id = ? + position", first)
	if r.engine.Stats().Restarts == restarts {
		t.Error("the transaction was not replayed")
	}
}

func insertNumbered(c *client, statement, rows int, inTransaction bool) (firstID int64, err error) {
	tuples := make([]string, rows)
	for position := range tuples {
		tuples[position] = fmt.Sprintf("(null, %d, %d)", statement, position)
	}
	queries := []string{"insert into t values " + strings.Join(tuples, ", ")}
	if inTransaction {
		queries = []string{"begin", "select id from hot", queries[0], "update hot set n = n + 1", "commit"}
	}
	for _, query := range queries {
		result, err := c.ExecContext(c.t.Context(), query)
		if err != nil {
			return 0, fmt.Errorf("%.60s: %w", query, err)
		}
		if strings.HasPrefix(query, "insert") {
			firstID, _ = result.LastInsertId()
		}
	}
	return firstID, nil
}
