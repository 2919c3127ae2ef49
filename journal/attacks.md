# Attacking the server

Somebody who had written none of Varve attacked it on loopback, as a stranger and as a tenant, after
reading its code and go-mysql-server's. [docs/security.md](../docs/security.md) has what is now enforced.
All figures are from single runs on a machine that was very busy with other work.

## From one tenant to another

About a hundred routes were tried. Nearly all end at one check of our own, in `tenant.Catalog.Find`, and
it held. What got through never had to open the other database with the tenant's privileges.

| hole | cause |
|---|---|
| **A tenant with `GRANT OPTION` on its own database could `GRANT SELECT ON *.*` to itself, and read everybody's rows**, or revoke root's privileges. | The library asks about a subject with no database, and takes that to mean the current one. |
| **A tenant's trigger copied password hashes into its table when root inserted a row.** | The trigger called a procedure, which ran as root. |
| `u@'%'` could set the password of `u@'10.0.0.1'`. | Only names were compared. |
| An account with only `PROCESS` could read every schema. | Any global privilege counted as one on every database. |
| A dropped account kept its row locks, and could commit. | Nothing closed its connections. They would also have had the privileges of the next account of that name. |

The scenarios are in `internal/sql/wire/testdata/tenants.txt`, and run through a forwarding node too.
On a cluster of three, `KILL`, the process list, `AS OF`, all fifteen `CALL varve...` commands and the status
page refused a tenant, and the peer port refused a stranger. `/metrics` shows every database's name to anybody.

## Ending or wedging the process

Go recovers from a panic, but not from running out of stack or memory, and cannot stop a goroutine.

| statement | what happened | now |
|---|---|---|
| A geometry whose bytes claim four billion points | out of memory | spatial needs `SUPER` |
| `REPLACE` or `CONCAT_WS` of large values | out of memory | size estimated first, for some two dozen functions; 1301 |
| `SELECT 'a' 'a' 'a'...` | stack overflow in the tokenizer | 1436 |
| An index on an expression that panics | the panic was on a goroutine of the index build | 1815 |
| Views defined by each other; 25 views that each use the last twice | planning without end | 1436 |
| Five `IN` lists of 100 on one index | ten billion ranges | 1436 |
| Forty nested `BETWEEN`, `NULLIF` or `EXISTS` | exponential planning | 1436 |
| A join of common table expressions; a loop in a trigger, or under a `CONTINUE` handler | went on after the client had gone | stops |
| Sorts, `GROUP_CONCAT`, windows, recursion, variables | memory without bound | 3170 |

Reading the code found more. The limit on depth followed `sqlparser.Walk`, which skips `EXPLAIN`, `VALUES`, defaults
and stored programs. A loop with no SQL in it never came back to us. `GET_LOCK` kept every name for ever.
Connections that never logged in counted against `--max-connections`. A client could keep the budget for large
packets by pinging. A parser's panic on a forwarded statement would have ended the owner.

For geometry I first checked the bytes at each function. But columns, defaults, `ALTER`, variables and `UNION`
convert bytes too, with no hook. Guarding only the obvious ways would have looked safe and not been.

## One budget, and a watchdog

Options:

- **A limit for each statement**, as in MySQL. With thousands of sessions it is either useless or tiny.
- **The library's memory manager.** It reads the heap with a stop of the world, and fails whoever asks next.
- **A watchdog alone.** It knows that memory is short but not whose it is, and hears only after a collection.
- **Counting all bytes that flow through a plan.** That needs no list of operators, but blames a dump, which holds nothing.

These were rejected by reasoning, not tried. So sessions estimate what they
hold where it can grow, against one budget, and the largest pays. The watchdog stands behind that.

| real process, with a neighbour committing | result | peak | neighbour's worst wait |
|---|---|---|---|
| 30 endless sorts, `--memory 1GiB` | all 3170, in 39 s | 953 MiB | 366 ms |
| 4 endless `IN` subqueries, which only the watchdog sees, 1 GiB | all 3170, in 16 s | **1,052 MiB** | 205 ms |
| 6 reads of 256 MiB, 2 GiB | all succeed | 1,874 MiB | 127 ms |
| 6 uploads of 256 MiB, 2 GiB | all succeed | 2,015 MiB | **2.3 s** |

The first version evicted after half a second, and was rid of the sorts in 12 s. But it would also have failed an
honest parallel load that merely filled the pool, so now nobody is evicted while statements keep finishing. The other
three rows were measured before that change.

Uploads had peaked at 2,120 MiB. Nothing here changed how they are counted, so the difference is probably chance:
leave a container a tenth more than `--memory`.

A sale stays under the free 512 KiB, so it touches nothing shared. Timeouts cost two atomic additions for each read or
write, which the existing patrol looks at. `BenchmarkSale/prepared`, four alternating runs: 444-566 µs of CPU before,
531-579 after, and 623-625 allocations for both. That machine could not have shown a difference of under a tenth.

## Fuzzing

| | inputs | found |
|---|---|---|
| `FuzzWire`, before and after login | 32,000 | nothing |
| `FuzzSQL` | 92,000 | nothing that could be repeated: once a worker died while minimising, its input passes, and a second run that kept crash output had none |
| Tokens spliced between the library's own test scripts | 173,000 | nothing |
| 249 functions with extreme arguments | about 190,000 | many panics, all recovered as 1815 |
| Three tenants running the same statements under `-race` | | nothing |

I expected the fuzzers to find the crashes. They found none of those above: each needs a large input or a particular
shape. Searching the library for `make(`, recursion and `ctx.Done()` found them in minutes. The recovered panics did
suggest the one in the index build.

## Left open

A `LIKE` pattern of 50 MB took a node with `--memory 1GiB` to 1,234 MiB, and a JSON path of 40 MB to 1,080 MiB, and
neither could be interrupted. Subqueries that each use the previous alias twice wedged a core. Since then `LIKE` has
become [our own](trailing-spaces.md), and such subqueries are refused. But while statements
run inside a library in our own process, this list will not be empty. The cure is a process for each group of tenants,
or patches to the library.

## The new SQL layer, reviewed as a tenant

Somebody who had written none of the planner read its checks, and sent some 150 hostile statements to nodes of 1 GiB. The
suspects were the shared caches, and no way to another's data was found in them. The holes were elsewhere.

- **Two ways to compare names.** Checks used Unicode's case folding, and the catalog lower-casing. They disagree on `ſ`, so
  `information_ſchema.user` passed as public, and was then served from `mysql`. Names of databases now have one comparison.
- **State that outlives confinement.** A trigger's procedure replaced a prepared statement, which root then executed.
- **Checks made once.** A trigger is checked when it is made, so a later view, a called procedure and a variable named `new.v` each got past.
- **Width, where the tests had tried depth.** Long lists made binding quadratic and deaf to `KILL`, and a short text over a large view
  had a plan of megabytes for which the cache charged kilobytes.

Planning is still not paid for from working memory. Several statements took the process to its `--memory` before the watchdog or a `KILL` stopped them.
