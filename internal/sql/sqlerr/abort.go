package sqlerr

// The grammar, the binder and the statements that define things recurse deeply, and nearly every line
// of them would have an error to pass up. So they abort, and each of their entry points catches that.

type aborted struct{ err error }

// Abort returns an error from the nearest caller that has deferred Catch.
func Abort(err error) { panic(aborted{err}) }

// Catch, when deferred, turns an Abort into an error. Any other panic goes on.
func Catch(err *error) {
	switch r := recover().(type) {
	case nil:
	case aborted:
		*err = r.err
	default:
		panic(r)
	}
}
