# A cutover passed with other expressions, checks and code

- **Found by** a review.
- **How it showed.** Of an expression, a view, a trigger or a routine, only its presence was compared. Checks and options were not compared at all.
- **Cause.** Each server stores an expression in its own words, and a false alarm blocks a cutover.
- **Fix.** [All of them are compared](../moving-in.md#comparing-everything): by the dry run, before the copy, after DDL and at the cutover.
- **Test.** `TestMovingInComparesDefinitions`, `TestMovingInTakesWhatTheSourceChangesByItself`.
- **Cost.** A query of the source for each expression of a table whose text differs, and a commit for each view that came by the log.
- **Wrong guesses.** We expected a `FLOAT` default to stay as it was typed. Both sources round it to six digits at the table's next `ALTER`.
  The tests ran as root, and so missed a setting that needs a privilege. A tester found the false alarms, and those that run with both sources now use the guide's grants.
