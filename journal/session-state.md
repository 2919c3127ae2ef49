# The session as a state machine

## The problem
A review counted, in `sql/session`: 14 flags on a statement's run and 4 on its procedures, a transaction's mode in five booleans and
three more places, nine loops that ran work again, six ways to save the session, and eight lists of statements. The package had 9,337 lines.

That was not only untidy. A hunt for wrong answers found five there, and each sat in a gap between two of those lists or loops:

| what a client saw | the gap |
|---|---|
| Half a transaction committed, after a caught error of a `SELECT` at a move. | A list said which statements leave a loss pending. `SELECT` was not on it. |
| A poll under `READ COMMITTED` never saw the commit. | The level was accepted, and nothing remembered it. |
| A failed `CALL` lost its earlier statements, but only inside a transaction. | Both the inner statement and the `CALL` undid themselves. |
| A replay after an `ALTER` put values in other columns. | The digest covered the reply, and the reply was the same. |
| A statement worked until a database moved. | "One database" was checked for a transaction's rows, and not for past reads, arguments or an upgraded snapshot. |

## The net came first
A mistake here is a double commit, and only three planted bugs touched the package. So before any change, 16 were planted, each of which
drops one effect or one safeguard. Their catchers are mostly in `effects_test.go`, which uses `Engine.Rehearse` to run each statement again wherever the session believes that safe.

Two of the 16 got through at first. One case could not tell a second run from the first, as both left the table empty. For the other I had
guessed that an existing test covered it. Both got a test. All 16 were then caught in the old code, and, with three new ones, in the new.

## The design
| part | where | replaces |
|---|---|---|
| Traits: what a statement may do, from its syntax | `parse/traits.go` | eight lists, and two tests on text |
| Modes and events: one pure table, listed whole in `testdata/table.txt` | `txnmode` | five booleans and the pending loss |
| Effects: bits that a run only adds to | `rerun/effects.go` | 14 flags |
| Frames: the statement, its phase and its effects | `execution.go` | flags that were saved and put back by hand |
| One saved state | `saved.go` | five of the six ways; `export` shares its `bareTransaction` |
| Retry points, and one driver | `retry.go` | seven of the nine loops |

**Traits.** Those of the top node are set as the statement is parsed. Those of its clauses need a walk by reflection, which is made on first use and kept.
I first meant to walk every statement as it is parsed. But a routine's statements are made anew for each run, so every trigger would have paid for a walk that
only a read-only or a lost transaction asks for. The traits were compared with the old predicates on 58 kinds of statement. They differed on 8, all knowingly: for instance,
the old test on text took `SET @autocommit = 1` for a commit.

**Frames** are values. A nested one is a copy of its caller's, which waits on Go's stack, and leaving it merges the effects back. A linked list would allocate.

**Retry points** nest: the request, which starts over if its database moves; the statement, which is replayed; a procedure's step; a procedure's transaction.
A failure passes outward until `rerun.Decide` says that one can cure it. The conditions that `restart` used to test by itself are now facts for that function. An upgrade of a snapshot is just another conflict.
Two loops stay outside: `rpc.Chase`, which follows a database between nodes, and the second half of an interrupted `CREATE DATABASE`. Neither runs anything twice.

**Messages.** The link sent a statement because it would fail, to set `ROW_COUNT()`, and three more to release locks. A request now has a field and two operations. `compat.go` has the old way, for a peer of 0.2.0.

## The rule for a lost transaction
After a class 40 error, nothing that uses rows runs until `ROLLBACK` or `BEGIN`. The exception is 1213 from a write, a locking read or a `COMMIT`, which ends a transaction in MySQL too.

- **Where it is enforced.** I considered refusing at the first use of rows, which needs no knowledge of syntax. But the statement would first travel to its owner, and wait out an
  outage to be refused, and an owner of 0.2.0 would not refuse it. So the client's node decides, from a trait whose default is "uses rows". Stored functions must keep it so.
- **A failed `COMMIT` ends the loss.** The plain rule would keep it. But Go's `database/sql` sends no `ROLLBACK` after a failed `COMMIT`, and would put a connection that refuses every
  query back in its pool. No second half can follow a `COMMIT`. The mode `Uncommitted` covers what is left: a client that repeats only the `COMMIT` must not see it succeed.
- **Wrong guess: a failed first statement loses nothing.** With autocommit off, I left the session idle. The checker of promises showed a failed `UPDATE`, a good one and a `COMMIT`, 18 times. Such a statement now loses its transaction.
- **Wrong guess: the mode says whether the client has begun.** With autocommit off, a first `UPDATE` got 1317 and left the session idle. `SELECT 1` then got 50001, which was forgotten, and a second `UPDATE` committed (seed 9152713).
  A flag for "has tried a statement" would need clearing at every boundary. Instead the special case went: with autocommit off, any request's class 40 error counts, but for that of a statement which stands alone, such as DDL.
  The cost is one `ROLLBACK` after such an error between transactions, which the manual already asks for.
- **The table was right, and its caller was not.** The statement that leaves `Uncommitted` took a path that noted no new loss, so a retry in an outage could again commit by halves. An independent review on a real cluster found it within the hour. Every request that can begin a transaction now passes through one function.
- **Wrong guess: `ROLLBACK` may fail whenever reads might be provisional.** Its success vouches for what was read, so it must sometimes fail. But the client's node could only guess, from
  whether any database is pipelined, and under the new rule it failed for sessions that had read nothing of the kind. The owner now says whether it has shown any.

## READ COMMITTED
| option | verdict |
|---|---|
| Answer from the newest state | Not serializable. |
| Refuse the level | Django sets it. |
| 1213 as soon as the snapshot cannot advance | Fails every request that read a busy row and then reads anything else. |
| 1213 after a grace of a second | Needs a clock, and promises nothing exact. |
| 1213 only if this statement's own reads were changed by a commit that was durable when it began | Chosen. |

Only the last was built, with one excuse that is described below. `txn/lag.go` notes reads only while the snapshot is behind, by column, as `shown.go` does.
A miss is a conflict, so a replay cures it when the earlier answers still hold.

**Wrong guess: a transaction shorter than a trip to the store is never hit**, since a commit takes that long to become durable. But the first reply itself waits for the store, and commits that were
appended meanwhile become durable with the one that it waits for. Such a commit overlapped the statement, so nothing that the client did led to it. It was excused for a second, which [broke the promise](bugs/read-committed-missed-an-overlapping-commit.md), and no longer is.

These are transactions that failed, of all that ran. Four PyMySQL clients read for 8 s while four inserted without pause, on `varve dev --nodes 2` with its default latency. Each is one run.

| a transaction counts a busy table, and then | no excuse | with it |
|---|---|---|
| lists it 5 ms later | 20 of 174 | 0 of 176 |
| lists it 50 ms later | 24 of 146 | 0 of 156 |
| lists it 400 ms later | 60 of 60 | 60 of 60 |
| reads another table 400 ms later | 0 of 58 | 0 of 60 |

The third row is the price: MySQL answers there, and so did 0.2.0, from the older state. The check also errs towards 1213 past 64 suspect reads in a statement, or some ten thousand commits behind.
A client whose own node is of 0.2.0 keeps its snapshot as before, since that node would forget the loss.

## The smaller fixes
- **A failed `CALL`** keeps its earlier statements and savepoints, as MySQL 8.4 does. After a timeout it can then no longer be left out of a replay, so the transaction gives up its log.
  A panic, a failed read, and an error that says "nothing was changed" still undo the whole `CALL`. So does `KILL QUERY`, unlike in MySQL. At first it did not: no handler runs then, and the connection's next `START TRANSACTION` committed half of the procedure's transaction.
  The checker of promises had modelled the old behaviour, and reported 323 broken transactions until it was taught the new.
- **Positions.** A request keeps a hash of the names of the columns that each of its statements takes by position. Hashing only an `INSERT`'s targets would have missed `INSERT ... SELECT *`, and putting it in the reply's digest would have missed procedures.
- **Two databases** are refused on any placement. To make them work would need past reads across nodes.
- **1317 after DDL.** The DDL has committed the open transaction, as in MySQL, and as after any other error of DDL. The manual was wrong. The message now says when that has happened.

## What it came to
| step | lines in `sql/session` |
|---|---|
| before | 9,337 |
| the code for old peers deleted | 9,074 |
| the state machine, with the five fixes | 9,092 |
| `lockset`, `planner` and `output` split off | about 7,250 |

I expected the redesign itself to shrink the package. It only paid for the fixes: the loops and lists were short, and their cost was in how they met. The package is smaller because three parts that know nothing of transactions have left it.

`BenchmarkStatement` allocates once less for a point `SELECT` (41) and an `INSERT` (56). The two retry points of a statement are fields of the session for that reason. Times were not compared.
