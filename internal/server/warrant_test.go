package server_test

import (
	"fmt"
	"testing"
)

// The store in memory tells no time, so no witness can time the accounts and names that a commit rests on. The flood fails the test at any error.
func TestNewAccountsAndDatabasesFailNoCommitThatNoWitnessCanTime(t *testing.T) {
	t.Parallel()
	f := startFlood(t, true, "")
	for i := range 30 {
		must(t, exec(f.Process, "root", fmt.Sprintf("create user u%d; create database d%[1]d", i)))
	}
}
