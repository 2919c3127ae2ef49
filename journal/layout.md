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
