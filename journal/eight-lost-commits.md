# Eight lost commits

**A run that mixed 9286bba with 0a20bc70 lost 387 acknowledged commits. Eight were plain autocommit statements, which no known bug seemed to explain.**
Losses of that kind were made again and traced. They were not autocommit statements at all: each joined a transaction that an `ANALYZE TABLE` had left open.
None was the fault of 0a20bc70, and none needed a fault.

## How they were traced

The first record was gone, and would not have said which connection sent a statement, or which build a node ran. The checker now records both.
The same seed was run again, for 68,529 commits and 20 faults:

```
VARVE=varve-0a20bc70 go run ./test/promisecheck -older varve-9286bba -seed 5519032 -duration 3m -weather 0 -faults kill,term,pause,move,move-and-kill,drain
```

It lost 752 commits, of which 12 were autocommit `UPDATE`s. For each of the 752, the record gave its connection's earlier statements, and the logs gave the owner.
"Old" is 9286bba, and "new" is 0a20bc70.

| what was lost | what came before it | client's node | owner | cases |
|---|---|---|---|---|
| an autocommit `UPDATE` | `ANALYZE TABLE` answered OK | old | old | 11 |
| an autocommit `UPDATE` | `ANALYZE TABLE` refused with 1235 | old | new | 1 |
| a statement of a `CALL` | `ANALYZE TABLE` answered OK | old | old | 32 |
| a statement of a `CALL` | `ANALYZE TABLE` refused with 1235 | one build | the other | 8 |
| a procedure that toggles autocommit | `ANALYZE TABLE`, either way | either | old | 4 |
| a transaction that ends with `ANALYZE TABLE` | | old | old | 266 |
| one that ends with `SET autocommit = 1` | a `SET` of autocommit that failed halfway | either | old | 116 |
| a `CALL` that fails with 1644 | | either | old | 314 |

After each of the 12, `LAST_COMMIT_TIME()` still gave the time of an earlier commit. The open transaction then ended: with 1213 in nine cases,
with a lost connection in two, and with the loss of the database's name in one.

## Whose fault it is

[The script](eight-lost-commits.py) needs no fault and no load. Its main case is `BEGIN`, insert 1, `ANALYZE TABLE`, insert 2, and then the client leaves.

| client's node | owner | `ANALYZE TABLE` | rows left | the other three bugs of the table above |
|---|---|---|---|---|
| old, in an old or a mixed cluster | old, the same node or another | OK, transaction open | none | all show |
| new, in a new or a mixed cluster | new, the same node or another | OK, committed | 1, 2 | none shows |
| old | new | 1235, transaction open | none | none shows |
| new | old | 1235, transaction open | none | all show |

Two plain inserts, with no `ANALYZE` before them, were kept in every placement.

- **The old build's fault, in 11 of 12.** Its [`ANALYZE` does not commit](bugs/wrong-statements-committed-implicitly.md).
  The other rows are its [procedures that toggle autocommit](bugs/autocommit-on-with-a-transaction-open.md), its [half-done `SET`](bugs/failed-set-kept-some-assignments.md),
  and its [`CALL` that is undone whole](bugs/procedure-statements-were-not-autocommitted.md). All were fixed before 0a20bc70.
- **The checker's fault, in 1 of 12.** Between the two builds the statement is [refused](bugs/an-upgraded-node-passed-on-an-analyze-that-did-not-commit.md), and the status of later replies says that the transaction is open.
  The load ignores that, and takes its next write for an autocommit statement. It was left so, since no build that may still be mixed gives that refusal.

## Wrong guesses

- The kind of a lost statement was taken to say something of its cause. The cause was one or two statements earlier on the same connection.
- One of the 266 looked like the new build's fault: by the logs, a new node had owned the database for 1.5 s when `ANALYZE` answered OK.
  But the transaction had begun on the old node, and stayed there. The script's case `moved` shows that two old nodes do the same, and that a new one gives 50001.

## What was not shown

- **The original eight were not seen.** A seed repeats the draws, but not the timing, and the first run's list of faults was not kept.
  These 12 are of the same kind, from the same builds and seed, and about the same share of the losses (1.6%, against 2.1%).
- The run broke 27 other rules, and most of those cases were not traced. Two began after the last old node had stopped: reads `AS OF` that saw half of a transaction,
  which had said `DROP TEMPORARY TABLE` to an old owner, where [that commits](bugs/wrong-statements-committed-implicitly.md). Every panic in the logs is the old build's, for `SET NAMES gbk`.
- The owner of each case is the last node to have logged that it opened the database, which is wrong just after a move, as above.
