// Package value holds SQL's values without boxing them, and knows how they are compared and stored.
//
//   - A Type says all that is known of a column or an expression before the statement runs.
//   - A Value is one value, in two words. Its Form says which accessor reads it.
//
// The package converts nothing from one kind to another, since MySQL's conversions warn, and depend on
// the session. The binder inserts a cast wherever one is needed, so an operator is only given values
// of the forms that its operands' types promise. A value of another form is our bug, and panics.
//
// # Who owns the bytes
//
// A number, a date or a time is wholly inside its Value. A wide decimal, a Blob and a Document are
// on the heap and never change, so the garbage collector owns them. All of those can be kept for ever.
//
// A value of FormBytes borrows its bytes: from a page of the tree, a client's packet, a plan or an Arena. The one rule is:
//
//	Bytes that a value has borrowed never change.
//
// So any value is valid for as long as it is kept. But a short string keeps its whole page in memory, outside the cache's budget.
// Whoever keeps many values, or keeps one for long, as a sort, a hash table or a variable does, calls Arena.AppendUnpinned or Value.Clone.
//
// # Stored forms
//
// EncodeRow, Decoder and AppendKey write and read rows and keys, whose formats are in the packages field and keypart.
// catalog.Column.ValueType gives a column's Type, and row.Box and row.Unbox convert to and from boxed values.
// journal/unboxed-values.md has the layouts that were measured.
package value
