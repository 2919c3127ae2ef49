package expr

import "slices"

// Walk visits e and then, if visit returns true, each of its operands.
func Walk(e Expr, visit func(Expr) bool) {
	if visit(e) {
		for _, child := range e.Children() {
			Walk(child, visit)
		}
	}
}

// Contains reports whether e, or anything within it, satisfies is.
func Contains(e Expr, is func(Expr) bool) bool {
	return is(e) || slices.ContainsFunc(e.Children(), func(child Expr) bool { return Contains(child, is) })
}

// Replace returns e with each outermost part replaced for which with does not return nil.
// A replacement has the type of what it replaces.
func Replace(e Expr, with func(Expr) Expr) Expr {
	if replacement := with(e); replacement != nil {
		return replacement
	}
	children := e.Children()
	var replaced []Expr
	for i, child := range children {
		if other := Replace(child, with); other != child {
			if replaced == nil {
				replaced = slices.Clone(children)
			}
			replaced[i] = other
		}
	}
	if replaced == nil {
		return e
	}
	return e.WithChildren(replaced)
}
