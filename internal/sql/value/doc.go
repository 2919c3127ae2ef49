// Package value holds SQL's values without boxing them, and knows how they are compared and stored.
//
//   - A Type says all that is known of a column or an expression before the statement runs.
//   - A Value is one value, in two words. Its Form says which accessor reads it.
//   - A Batch is some rows, held as columns, of which a selection is still wanted.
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
// A value of FormBytes borrows its bytes: from a stored row, a client's packet, a plan or an Arena.
// Nobody writes to them through the value. The one rule is:
//
//	A value that comes from a batch is valid until that batch is reset.
//
// So whoever puts a value into a batch makes sure that its bytes last that long, if need be by putting
// them in the batch's Arena. Whoever needs a value for longer, as a sort, a hash table or a variable does,
// calls Arena.Keep or Value.Clone. The string that Value.Text returns is borrowed in the same way.
// With the tag invariants, an Arena overwrites its bytes when it is reset, so that tests notice a breach.
//
// # Stored forms
//
// EncodeRow, Decoder and AppendKey write and read rows and keys, whose formats are in the packages field and keypart.
// catalog.Column.ValueType gives a column's Type, and row.Box and row.Unbox convert to and from boxed values.
// journal/unboxed-values.md has the layouts that were measured.
package value
