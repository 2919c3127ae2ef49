# The rules of a table's expressions

## The problem

Release 0.4.0 corrected about fifteen conversions in queries. Tables had stored values and index keys under the earlier rules, so one flag, `InTable`, kept those rules for every table, new ones too.
A review of the design showed the result: with a `YEAR` of 2024, `y IN (24, 99)` was 1 in a new generated column, and 0 in a query of the same row.
The optimiser also read an indexed column in place of a query's expression, so an index changed `CAST(j->'$.k' AS UNSIGNED)` of `1e19`.

## The options

These were judged by reading the code. Only the last was built.

| option | why not, or why |
|---|---|
| Raise the table's expression version, and let `varve upgrade` compute everything again | It changes values that users have stored. It stops at any row that the new rules refuse, such as one under a pattern that only Go reads. Until the upgrade, most indexes on expressions go unused. |
| One flag for each table | A new index on an old table would get the old rules for ever, merely because the table has a `CHECK`. |
| **One flag for each expression** | Nothing is computed again, and nothing can stop an upgrade. A user moves an expression to the new rules by adding it again. |

## The design

A column or a check that is declared from cluster version 59 on has `queryRules`. `expr.Rules` replaces `InTable`, and has three values: a query's, a new table expression's, and an old one's.
The second differs from the first only in ignoring the session: it allows a zero date, and never narrows literals.

Until the upgrade is finalised every expression gets the old rules, which give exactly the answers of 0.4.0. This release's corrections (`CASE`, and seconds given as text) leave those rules alone.
So both releases compute the same keys during a roll, and a rollback to 0.4.0 misses no row. The known issue about a rollback to 0.3.0 is gone with that rollback.
A later release that corrects an answer must do likewise, with a fourth value.

An expression keeps its rules through `FORCE`, a renamed column, and a `MODIFY` that repeats its text. `CREATE TABLE ... LIKE` makes new expressions.

## Old indexes

The optimiser matches expression trees, so a correction that changes the tree already stops the match. Three differences arise only in evaluation:

- A document that is read as a time: the index is not used, as before.
- A zero date under `NO_ZERO_DATE`: the index is not used in such a session. We found this one while listing the flag's uses, and it applies to new indexes too.
- The `UNSIGNED` cast of a `DOUBLE`. This is the commonest index on a document, so we did not want to give it up. The two rules differ only from 2^63 - 1 upward, so the index still serves any comparison with smaller integer constants. Such a plan is pinned to its constants.

## Wrong guess

We expected MySQL to refuse a row whose indexed cast of a document's `1e19` warns. It accepts the row, so a table's cast of a document does not warn.
