# A plan was keyed by a mode that had not parsed it

A session prepared `SET s = a || b`, turned on `PIPES_AS_CONCAT`, and executed it. Other sessions in that mode then stored `1`, not `1234`.

**Found by** an independent tester.

- **Cause.** The plan's key had the text and the present settings, but the tree had been parsed under earlier ones.
- **Fix.** The key also has the options that the statement was parsed with, and the collation that it was prepared under. That keeps a prepared statement apart from a template of the same text too.
- **Test.** `sql/wire/testdata/placeholders.txt`.
- **Cost.** A statement that is sent both prepared and as text has two plans.
