# An `ALTER TABLE` that converts rows kept the generated values of another zone

- **Found by** a review.
- **How it showed.** After `MODIFY` of another column at `+05:00`, a stored `HOUR(a)` was still that of UTC. MySQL, and so a replica, had the new one. In a repeated hour `MAX` went by the instant, where MySQL compares the readings.
- **Cause.** Every rewrite kept such values. MySQL keeps them only when it rebuilds in place.
- **Fix.** An alteration that MySQL would copy computes them again: a new type, stored column, check or foreign key (`storage/mysqlcopy.go`). Any other, and so an upgrade, keeps them. `MAX` compares readings unless an index answers it.
- **Test.** `sql/wire/testdata/as-in-mysql.txt`, and `TestARewriteKeepsValuesThatDependOnTheWritersZone`.
- **Cost.** As in MySQL, such a statement must be run in the writers' zone. It rewrites a table that has such values, even for a widening that would otherwise be instant.
- **Wrong guess.** That MySQL copies the table whenever Varve converts. A tester showed that a new collation does not. Another showed that a mere widening does.
