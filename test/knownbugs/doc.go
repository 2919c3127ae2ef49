// Package knownbugs holds a reproduction of each bug in docs/known-issues.md, and requires each to fail.
// So it does for each fault that docs/promises.md says no node can check. "make known-bugs" runs them.
//
// A reproduction asserts the right behaviour. Its place under testdata marks it as expected to fail, and says how it is run:
//
//	sql/NAME.txt             scenarios for TestScripts of internal/sql/wire
//	go/PACKAGE/NAME_test.go  tests that are compiled into that package of internal (or into test), with an overlay
//	scripts/NAME.py          a script that starts real processes; if the bug shows, it prints a line that begins "BUG: " and exits with 1
//
// A mistake in the set-up fails a test too. So each scenario, and each function TestKnownBugNAME, has a comment inside it
// that quotes what its final assertion reports, with the wrong answer. No other failure counts as the bug:
//
//	a: select @@warning_count => (1)
//	# Shows as: => (1) got (0)
//
//	// Shows as: the takeover took ... minutes
//	t.Errorf("the takeover took %d minutes", n)
//
// In the quotation, three dots stand for any text on one line, and a space for any white space.
//
// When a bug is fixed, its reproduction passes, and so the test here fails. Then move the case
// to the tests of its subject, and take the bug off that page.
package knownbugs
