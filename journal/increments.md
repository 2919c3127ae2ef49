# Increments with no replay

On a crowded row a transaction skips the queue, and takes its locks at its commit. If another had changed the row meanwhile, the session ran every statement again,
with the row locked. At full load that was 11-31% of sales, though a sale never looks at the counter that it adds to.

## Options

| | why not |
|---|---|
| A merge operator in the log, as in RocksDB | It changes the stored format, and every reader and the feed would have to sum. An overflow would be found after the commit. |
| Keep the assignment, and evaluate it again at the commit | It must keep the statement's arguments and the session's state, and judge warnings again. That is most of a replay. |
| Validate by column, and add the difference to the latest row | Chosen. The log still has whole rows. |

A sale needs both halves, since it selects the photo's price before it counts the sale.

## Strict unless told otherwise

Reads already said which columns a *reply* does not depend on, so that it need not wait. Using that for validation would be wrong: an `UPDATE` shows none of a row, but copies it all.
So there is a second set, `Access.Ignored`, which only a lookup by unique key gives, for the columns that it does not decode.
An update reads its row whole, writes it, and only then says that this one read served an increment. Any path that says nothing is validated as before.

Others may change only the counters themselves. The commit falls back on a replay if a value is NULL, is in the outer half of its type's range, or if the sum has changed sign.
That last rule covers three cases without knowing the expression: halves round away from zero, an unsigned operand forbids a negative result, and lenient modes clamp at zero.

These are still replayed:

- a counter that is indexed, checked, or in the `WHERE`, and any table with a generated column;
- a row in which others also set something else, such as `updated_at`;
- upserts, updates of several tables, rows over 1 KiB, and keys after a transaction's twelfth;
- a transaction that reads its own sum after it has been overtaken. It now [takes the lock](bugs/a-counter-showed-one-number-twice.md), and is replayed at that read. Before, it was shown the old sum, and got 1213 at its commit.

The feed's note of an increment is corrected with it, so its images are those at the commit's place in the log.

## What went wrong on the way

- The columns that a write had changed were listed beside the write set, and savepoints did not restore them. That could only spoil a wait, but now it would have lost an update. They are now in the write set.
  Putting them in each entry of its tree made a large `INSERT` run out of memory sooner, so a short list holds them.
- An increment that was rolled back to a savepoint was first forgiven any change. But its client had been told of one changed row, which is untrue once the counter is NULL. It is checked like any other.
  A transaction that commits no write was at first not checked so, and that count could be of an earlier state than its later reads. A test showed that, and its commit now makes the same check.
- Four tests failed, since they forced a replay by selecting `id` and changing another column. More went on passing with no replay. Printing each change that validation forgave found those, and they now read the column.

`TestIncrementsAreAsIfMadeAtTheirCommits` runs each random transaction again alone, on a twin table. It caught four planted bugs of five. It missed the rule of signs, which has cases of its own.
A second set of 5,000 adds triggers that increment and that read the sum, upserts, deleting and inserting the row again, and statements that overflow at their second row. It found nothing.

[The engine's share of a commit](engine-cpu.md) has the figures.
