# A planner of our own

This replaces [the choice of go-mysql-server as the whole SQL layer](sql-layer.md), and [direct plans](direct-plans.md).
[The optimiser](optimiser.md), [the executor](executor.md) and [scalar expressions](expressions.md) have pages of their own.

## The problem
Release 0.1.0 gave wrong answers to ordinary joins and subqueries, about one random statement in 500, and several of those
made a `DELETE` remove the wrong rows. The faults were in the library's parser, binder, analyzer and join planner. Our
corrections from outside had grown from 900 lines to 8,450 without reaching them, and each round of probing found more.
The library's planner also knew no selectivity, and could not know that a miss costs 125 ms.

## The options
The first two were tried before this work began, and the figures are from those trials.

| way | result |
|---|---|
| Patch the library | 40 lines cured three causes: 58 wrong in 26,998 queries became 0. Other generators then found eight more causes. The plans would stay as they were, and we would have to carry 205,000 lines. |
| TiDB's SQL layer, on its mock store | 2.7 times the CPU, and no serializability, triggers or lazy blobs. It was wrong 3.7 times less often. |
| A storage engine for MySQL | Not tried. It would be a new product, in C++. |
| **Our own binder, optimiser and operators** | Chosen. |

## Decisions within it

**One array of columns, and not rows with offsets.** With offsets, every pass that moves an operator must renumber what is
above it, and a correlated subquery needs its outer row prefixed to its own. Several of the library's wrong answers were exactly
such slips. With one slot for each column of the statement there is nothing to renumber. The price falls on the operators that
buffer rows: they must save and restore slots, and put back their input's last row before it goes on. We did not build the other way to measure it.

**Operators push.** A filter is a loop around a callback, and a cached point read allocates no iterator. That removed the reason for
direct plans, which had saved 12-13% of a node's CPU by avoiding the library's iterators. It rules out a merge join, which needs two inputs at once.

**Constants become parameters, and a plan records the few whose values it looked at.** The old cache took only point statements, because
the library's rules read literals wherever they liked. Here a builder that needs a value must call `expr.Constant`, which pins
the plan to it. Everything else is free to differ. Constants in a select list, `GROUP BY` and `ORDER BY` are not lifted, since they name columns.

**Plans are shared by the node, and privileges are checked on each execution.** The alternative, a plan for each account, would have let a mistake
in the key lend one tenant another's rights. Now a plan confers nothing.

**Stored code is confined, and not checked.** A tenant's trigger could read another database when root fired it. Checking the definer's
privileges, as MySQL does, needs a definer, and 0.1.0 stored none. A transaction cannot span databases anyway, so we took the simpler rule:
a view, trigger or procedure reaches only its own, and has no global privilege. The cost is that an administrator cannot keep a procedure in one database to work on others.

**We kept the library's grammar, but not its tokenizer's view of the text.** A grammar of our own would have been some thousands of lines more.
But seven separate passes over the text had grown up around the parser, each with the library's tokenizer. One lexer now serves them all, and the parser
is shown only a draft made from its tokens. Syntax that the parser lacks travels through it as a call of a function with a reserved name. We later [replaced it](parser.md).

## What it cost the main job
The old sale at 5,000 commits/s, four runs of 15 s of each in turn, on a 32-core machine that ran nothing else. The books balanced in all.

| | 0.1.0, with direct plans | the new planner, as first finished |
|---|---|---|
| the node's CPU for each commit, µs | 981, 833, 894, 850 | 927, 857, 914, 798 |
| p99, ms | 166, 159, 164, 165 | 161, 160, 159, 166 |

So one general path costs what the special one did, to within the spread of these runs.

## Wrong guesses
- We thought that the parser only refused things. Writing the lexer showed that it also misreads: `SET a = a--1` was `SET a = a` and a comment,
  and `N'x'` was a column `n` with an alias. Neither had been reported.
- We meant to write `a = b = c` with parentheses whenever we saw it. But `ENGINE = x CHARSET = y` looks the same to a lexer. Repairs of that kind
  are now made only after the parser has failed, at the token where it failed.
- We expected the limits on doubling, which refused forty nested `BETWEEN`s, to be needed still. They were about the library's planner, which copied
  operands. `TestNestingEndsAtMostItsStatement` nests 56 forms up to 2,400 deep instead, and only comparisons of rows needed a limit of their own.

## The memory of planning

A statement's memory was estimated from its text, which says nothing of its views. Fourteen views that each use the one before twice
took 39 s, and the process came to 930 MiB of a 1 GiB node. The guess was that the tree was simply large. But two things were as long as the
statement's highest column number, and there was one of each for every node: a set of columns, and the list by which a scan decodes.

| one run each, on a busy machine | seconds |
|---|---|
| before | 38.8 |
| sets that keep only the words that are not zero | 17.2 |
| and decoders that begin at their scan's first column | 3.3 |

The binder now also asks the session's account for 900 bytes a column and 200 an expression. With 24 such statements at once, the heap after
a collection stayed at 188 MB or less during the first ten seconds, against a budget of 215 MB. Those that find no room fail with error 3170.

## Its size

The aim was that `internal/sql` be no larger than the 29,600 lines that it had with the library's planner. It has about 57,000, without tests.
A search for unreachable functions found two, which tests use, and a search for repeated code found little but lists of imports and one way to abort
that was written three times. The rest is what the library used to do for us: scalar functions, `information_schema`, definitions and procedures.
