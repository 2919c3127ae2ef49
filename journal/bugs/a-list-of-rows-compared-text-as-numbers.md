# A list of rows compared text as numbers

- **Found by** an independent tester of clients.
- **How it showed.** `(shop, sku) IN ((1, 7), (2, 0))` matched the codes `007` and `abc`, so a `DELETE` by composite key took rows that MySQL leaves.
- **Cause.** Each field was compared as by `=`. In a list of two rows or more, MySQL reads each in the type of the field before `IN`.
- **Fix.** A number beside text is now its text there, except in a table's own expressions. MySQL also rounds a fraction beside an integer, which looks like a bug and is not copied.
- **Test.** `sql/wire/testdata/as-in-mysql.txt`.
