# Some roundings gave no note

- **Found by** a review.
- **How it showed.** `SET n = n + '0.126'`, or an update of a generated `DECIMAL`, rounded without note 1265.
- **Cause.** The note was left out so that the reply to an increment would not depend on its counter.
- **Fix.** An increment's note goes by its amount alone. A generated column gives one if one of its inputs is assigned to, and in every upsert. A tester showed that to ask only for a changed input was too little.
- **Test.** `sql/wire/testdata/as-in-mysql.txt` and `rounding-notes.txt`.
- **Cost.** The amount is evaluated twice. On a busy row, a generated column's note may come or go in a replay. A resumed `ALTER TABLE` still notes only its own rows.
