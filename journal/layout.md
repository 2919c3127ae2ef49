# The layout of the code, and its words

## The problem

A reviewer found the code tidy line by line and hard to learn. `internal` had over forty siblings, with a spin lock beside SQL and the
laboratory among the product. Many things had names of our own invention, and 192 `if` headers hid a side effect.

## What was done

The packages went into ten folders, each of which imports only those below it. The move and the renames were made by a program that knows
the types, so that a variable called `node` was not mistaken for the package. The same rule that the lint test now holds split 440 statements,
tests included. That is more than the reviewer counted, because it also forbids `if x += y; x > z`.

We kept `sql/storage`, where `sql/table` had been suggested. The package also has databases, triggers and counters, and `table` is the
commonest name of a variable in the code that imports it.

A release is built with the tag `release`, which leaves the laboratory out: 69 modules in place of 100. A second program for the laboratory would have
been cleaner, but scripts depend on `varve bench` and `varve simstore`, and `varve dev` starts its nodes by running itself.

## Splitting the session

`Session` had 207 methods, and any of them could touch any field. Five groups needed nothing else of it, and became packages:
`privilege`, `variable`, `process`, `namedlock` and `readonly`. The rest became types inside `session`, each with a field for every other
part that it uses. `parts.go` wires them in dependency order, and only a replay and a procedure call back up. `Session` has 66 methods left, of which 47 are
its API or the interfaces through which other packages reach it.

Types that each held the `*Session` would have lowered the count and hidden the same coupling. Embedding the parts would have saved the one-line methods, but exported
every part's methods. The explicit fields show where coupling remains: the transaction manager and the host of procedures each use about fifteen things, and most parts
share the running statement's `execution`, whose flags decide whether it may run again.

## Splitting the transaction

`Txn` had 143 methods. The package's comment said that no answer depends on locks, heat, optimism, admission, pipelining or shedding, but
a reader could check that only by reading all of them, and two did reach into the proof: the wait before a plain read moved the snapshot,
and the end of a pipelined statement settled assumptions.

The heuristics are now package `txn/contention`, and `Txn` has 83 methods. A `Scheduler` cannot import `txn`. It sees its transaction through an
interface of eight questions, such as "is the read set still valid?" and "what has been written to this key?". The type behind that interface is
a wrapper with no other methods, because a type assertion could have got `Put` back from the `Txn` itself. The two heuristics that reached in
now return advice, and `txn` acts on it. The count of restarts had served both sides, to escalate locks and to refuse a scan or a savepoint
of an earlier attempt, so each side now has its own.

Only that direction is narrow. `txn` calls some three dozen methods of the scheduler. Fewer and larger hooks would have changed the order of the steps
inside a read, and we wanted to move this code without redesigning it. The scheduler is a struct inside the `Txn`, not an interface, so it costs
no allocation. `BenchmarkSale` with 300 clients, run alternately on two cores of a busy machine, made 60 allocations a commit before and after,
and took 21.9, 22.3 and 21.5 µs before and 23.8, 21.2 and 22.1 µs after.

The compiler does not check everything. Keys and values are byte slices, which the scheduler could overwrite. What a client asks of locks
themselves, such as which rows `SKIP LOCKED` leaves out, still rests on the scheduler. And the tests of the heuristics stayed in `txn`, since they need real
transactions and share their workloads with the oracle; they reach the scheduler through `contention/testing.go`.

## A wrong guess

That code which compiles and passes `make test` after a move is whole. The runner of the planted bugs names directories in strings, and runs only under its own target.

## Old names

| was | is |
|---|---|
| `tree`, `collect` | `engine/btree`, `engine/gc` |
| `node`, `steward`, `fair` | `tenant/hosting`, `tenant/lifecycle`, `tenant/quota` |
| `peer`, `serve`, `monitor`, `rig` | `cluster/rpc`, `server`, `server/metrics`, `lab/localcluster` |
| `sql/server`, `sql/remote`, `sql/statement` | `sql/wire`, `sql/forward`, `sql/parse` |
| damage, heir, pulse, trunk | corruption, successor, heartbeat, multiplexed connection |
| herald, janitor, patience | invalidator, GC scheduler, failure timeout (the flag is still `--patience`) |
| in `sql/forward`: order, `Obey`, visit, visitor | request, `Handle`, inbound link, identity |
| in `sql/session`: home, guest, leg | main transaction, auxiliary transaction, `dbTxn` |
| in `sql/session`: history, mark, tab, `vouchFor` | replay log, rollback point, reservation, `validateError` |
| in `sql/wire`: patrol, loan | watchdog, reservation |
| `txn/schedule.go`, `load.go`, `room.go` | `txn/contention/acquire.go`, `bulk.go`, `giveway.go`; the other heuristics kept their file names there |
| in `txn`: spell (`quiet.go`), history, mark | schema cache, recent commits, barrier |
| in `txn`: vacancies, stubborn, rationing, signpost | bulk insert, non-preemptible, admission control, index entry |
