# Running procedures ourselves

**The problem.** A `TIME` in a procedure's variable kept six digits. Reading go-mysql-server's interpreter to see
why showed that this was the least of it. It never converts a value to a variable's type, and puts the value back
into statements as text. A variable without a default begins as 0, not `NULL`. It looks for variables in only some
clauses, so in `UPDATE ... SET` or `BETWEEN` a column of the same name wins. A handler runs only its first
operation, and `SELECT ... INTO` forgets its `INTO` after one turn of a loop. Parameters live in one map for the
whole session, by name, so nested calls share them. These were read, not each reproduced.

**Options.**

- Rewrite its list of operations, with a cast around each assignment. We did that much already, to make loops
  stoppable. It cannot reach handlers, or the clauses that are overlooked.
- Refuse procedures. Schemas that have them would not load.
- Interpret the syntax tree. It is small, as all SQL goes back to the session: about 700 lines.

We took the third. A variable becomes a typed literal in a copy of the statement. The copy is made by reflection,
because the parser's own walk skips clauses, which is the very bug we were leaving.

**A wrong guess.** Our parser hides the body from go-mysql-server's compiler, which panics on `SET a = 1, b = 2`. That
also hid it from the checks of `CREATE PROCEDURE`, which parses the text again. The engine tests caught it.

Triggers run here too: see [writes.md](writes.md).

# Answers that are stored

An index on an expression keeps the answers of the release that built it, so each correction to a function could
leave one lying. A table now records the version of the expressions that computed it. We could not list the
functions that each release changed, and be sure of the list, so any difference counts. Hiding the index from the
planner would have hidden it from dumps too, and writes would still leave old entries behind. So what depends on
the old answers is refused, and any `ALTER TABLE` computes them again.
