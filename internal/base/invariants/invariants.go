// Package invariants turns on checks that are too expensive for production. They are
// compiled in by the build tag "invariants", which every test target sets.
//
// A package keeps its checks in a file named invariants.go, and calls them under
// "if invariants.Enabled", which the compiler removes from other builds. A check does no
// I/O and changes nothing, so that the tests run the same steps as production does.
// Cheap assertions need none of this: they stay on, and panic.
package invariants

// Must panics if a check has found something wrong, which is a bug of ours.
func Must(what string, err error) {
	if err != nil {
		panic(what + ": invariant broken: " + err.Error())
	}
}
