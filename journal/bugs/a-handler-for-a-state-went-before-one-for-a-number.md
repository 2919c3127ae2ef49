# A handler for a SQLSTATE went before one for the error's number

With handlers for `SQLSTATE '23000'` and then for 1062, a duplicate ran the first.

- **Cause.** The search took the first handler of either kind.
- **Fix.** It ranks numbers, then states, then classes.
- **Test.** A scenario in `sql/wire/testdata/handlers.txt`.
