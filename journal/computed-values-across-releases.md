# Computed values across releases

**The problem.** A stored generated column, or an index on an expression, keeps the answers of the build that wrote it. When a bug in an expression is fixed, old rows
keep the wrong answer, and an index entry can no longer be found from its row. Release 0.2.0 met that six times, each time with a *classifier*: code that looks at an
expression and predicts whether the fix changes it. They came to 225 lines, beside two emulations of earlier rules and an allow-list of 379, and the manual needed a page to list
what they found. Then a comparison with MySQL 8.4 changed a dozen more answers at once, such as `LOCATE` with accents.

| option | why not, or why |
|---|---|
| A seventh classifier | Each is a history of our bugs that can never be deleted, and one that misses a case fails in silence. |
| Refuse every such table until it is rebuilt | An outage, at each upgrade, for tables of which hardly any differ. |
| Rewrite every such table after finalising | Right, and online, but it writes every row again, and history keeps both copies. |
| Look up each row's index entry | A random read for each row, and it misses entries that have no row. |
| **Compute the stored values again and compare; build the indexes on expressions anew** | One sequential pass, by the job that already checks a new constraint while writers go on. Only a table that differs is rewritten. |

The pass is `ALTER TABLE t WITH VALIDATION`, which MySQL has for much the same purpose. It compares by the code that a rewrite uses, so the two cannot disagree about
a value that depends on a time zone. It waits for finalising, since until then an older node may write the next row. Other alterations leave the table's stamp
alone, so `ALGORITHM=INSTANT` keeps working meanwhile. It fails on a difference, and the command then asks for the rewrite: to turn one job into the other halfway would have needed a second kind of retry.

**The window.** Between the first upgraded node and that pass, both builds write one index. Deleting a row whose entry the other build keyed differently would leave the entry behind.
So in a table that is not yet confirmed, this build reads the entry before it changes the row, and refuses if it is missing. Release 0.2.0 cannot be taught that: if a database moves back to it,
it can still leave an entry of ours behind, until the pass builds the index anew. `varve check --deep` names such an index beforehand if any present row differs. It does not call that corruption.

**Reading in the window.** That was first left as a known issue about ghosts. On two real nodes the larger harm was rows that went missing, with no old node running at all: through an index on `LOCATE('e', s)` a query found 105 of 6,031.
A stored column stood in for its expression in the same way, in a query that never named it.

| option | why not, or why |
|---|---|
| Check each entry against its row | Removes the ghosts, but cannot find a row that is filed under its old answer. |
| Read no such index until it is confirmed | Right, but every lookup by `LOWER(email)` scans its table for as long as the operator keeps the way back open. |
| List the functions that changed | A miss is a wrong answer. |
| **List the few that are commonly indexed and did not change** (`expr.IsUnchanged`) | A miss is a slow query. Unlike a classifier it has no history, as it speaks only of the previous release, and the pass does not rely on it. |

We had read the difference between the releases and thought the list exact. Asking both programs 2,472 expressions showed one gap: a number in a document between 1e15 and 2^52, with a fraction, has lost its exponent.
That was first left as a known issue.

| option | why not, or why |
|---|---|
| Leave out `->>` | Every lookup by the commonest such index would scan. |
| Keep the old spelling until the table is confirmed | The index would agree with the column, but not with the same expression in a query. |
| Search for both spellings | Serves only equality, and a covering read returns the old text. |
| Read the table once at each opening, for such numbers | A scan before the first query after each move. |
| **Use the index only if the query wants the column to equal constants that cannot hold such a number** (`expr.Respelled`) | A row that is filed wrongly then fails the condition under both spellings, so any route through the index is right. |

A lenient write may have cut the number short, so a constant that fills the column and ends in a number is in doubt too, and so are a few integers after `CAST(... AS SIGNED)`. Functions that hide the number, such as `MD5` and `LEFT`, are not trusted over a document.
The cost, until `varve upgrade`: ranges, orders and joins on such an index scan, and each lookup is planned for its own value. We did not time that.

With eight writers through a roll, three moves and `varve upgrade`, no row of 120,000 was lost, and each confirmed table agreed with its indexes. A table that is altered without pause fails its rewrite with 1213, and stays listed.

## What cannot be computed again

Nothing records a writer's time zone or clock, so a rebuild keeps a value if some zone gives it. For release 0.1.0 that kept wrong values. We asked that program: in a session at +09:00,
the `HOUR` of `'2027-01-01 18:00:00+00:00'` is 3, but that of `'2027-01-01T18:00:00Z'` is 18. So a stored 18 is either right for a writer in UTC, or wrong for any other, and no repair can tell.
The rebuild now stops there, unless its session has chosen a zone. A value that only another zone gives is still kept, as that does show the writer's zone.

It also stops at a value that reads the clock and has a fraction or a date in it, which 0.1.0 rounded and spelled differently. To stop at every value that cannot be repeated would have been simpler,
but would refuse a column of `UUID()`, whose spelling cannot make two rows equal.

## Two more leftovers

*Code with no definer.* Views and triggers of 0.1.0 had every privilege in their database. Their maker is unknown. Running them as their caller would break every view that hides a table, and to give all of them to the
administrator changes nothing but the name. So each gets the account that its text names, which 0.1.0 stored and ignored, and only otherwise the administrator. Neither can add a privilege, since stored code is
confined to its database. The plan lists each one, because only the operator can say whether to trust it. Procedures get none: they have their caller's privileges, and a definer would add to those.

*A unique prefix that does not count accents.* A duplicate of `'ae'` may have any key that begins so, and in a collation with several levels not even that. Only builds between two releases made such an index,
so a write simply reads the table until the rebuild. A search by ranges would have been quicker, and a third way to walk an index.
