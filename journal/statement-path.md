# The two ends of a statement

## The problem
A statement passed 26 frames between the protocol and the executor. One type, `Session`, was both the client's end and the owner's, and asked which in 15 places.
Of the last 504 fixes, 140 were in it. Three of its wrappers each guarded against what a client does after an error, with a state of their own and their own tests of the syntax tree.

The plan is two packages: `conn`, the client's end, as a step function with no I/O, and `run`, the owner's end, behind one interface that is the same whether it is local or forwarded.
This page says what has been laid down, and why it has this shape.

## `conn` is in use
It began with the three guards, since they are the part of the client's end that needs nothing from the rest.

| option | verdict |
|---|---|
| Write the whole of `conn` beside `Session`, and switch later | Two copies of the subtlest logic, of which one is never run. |
| Declare only the types | Nobody learns whether `Step` can express the guards. |
| **Move the guards now, and drive them from `Session`** | Chosen. The scenarios of `session` and `wire` passed unchanged, and the three planted bugs of these guards are still caught. |
| A simpler rule: any error that MySQL could not give closes the connection | It would delete most of the package. But it changes answers, and every failover would then empty every pool. |

What we learned:

- **The guards need only a few facts about a statement**, which are the fields of `Command`. `Session.classify` still works them out from the tree. They belong in the parser, once for each cached statement.
- **A calm connection must not enter the machine.** Classifying walks the tree, and asking whether the client has sent ahead is a system call. So `State.Calm` lets the caller leave out the events of a command that succeeds.
  A test of every history of four commands checks that nothing is lost by that, and that no write of a transaction runs outside one.
- **One answer could differ.** The end of a pipeline behind a failed `CALL` used to be recognised after `EXECUTE` had been replaced by its statement, which happened only on the owner's own node. It is now recognised on every node.

## `run` is only an interface
Nothing implements it yet. Its choices are these.

| choice | why |
|---|---|
| `Run` returns no error; a `Reply` has a `Fate`, whose zero value is `Unknown` | Today the fate is inferred from an error's number in several places, and a new path that forgets says "not committed". |
| The client's end owns the mode, the time and the seed | A replay on a new owner needs them after the old one has gone. |
| Rows go to a sink, in batches | The wire encodes them in place. A link encodes them once, and the client's node passes the bytes on. |
| The ticket is apart from the budget | The ticket belongs to a transaction, and the budget to one request. The ticket must move down to `base` when the lock queues use it. |
| `Replay` and `Resolve` are operations | A move that clients do not see then needs no second interface. |

It has no field yet for the forwarder's clock reading, the file of `LOAD DATA LOCAL`, or locks that are lent between nodes. Add each with the step that needs it.

## The order from here
Each step must pass every test, and delete what it replaces.

1. The parser stores the `Command` with the statement. `setsOnlyConstants`, `staysInTransaction` and `router.runsLocally` become traits too.
2. `held.go` and `trailing.go` become events of `conn`. The other assignments of the mode go through `Step`.
3. `forward.Link` implements `Runner`, and so does a thin wrapper of `Session.runHere`. The router then holds only a `Runner`, and `process.Forwarded` goes.
4. `runHere`, `dispatch`, `transact`, `attempt` and `step` move into `run`, with one retry loop and one undo log. An explicit context replaces `sql.Context`.
5. The operators take [batches](unboxed-values.md), and `Rows` replaces `output.Buffer`.
