// Package knownbugs holds a reproduction of each bug in docs/known-issues.md, and requires each to fail.
// "make known-bugs" runs them.
//
// A reproduction asserts the right behaviour. Its place under testdata marks it as expected to fail, and says how it is run:
//
//	sql/NAME.txt             scenarios for TestScripts of internal/sql/wire
//	go/PACKAGE/NAME_test.go  tests that are compiled into that package of internal (or into test), with an overlay
//	scripts/NAME.py          a script that starts real processes; it exits with 1 if the bug shows, and with 2 if it cannot tell
//
// When a bug is fixed, its reproduction passes, and so the test here fails. Then move the case
// to the tests of its subject, and take the bug off that page.
package knownbugs
