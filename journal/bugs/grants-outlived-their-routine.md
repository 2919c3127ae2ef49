# Grants outlived their routine

- **Found by** an independent tester of clients.
- **How it showed.** An account had `EXECUTE` on a procedure. The procedure was dropped, and another was made under its name. The account could call that, with its definer's privileges. MySQL refuses the call.
- **Cause.** Grants are kept by name in the system database, and `DROP PROCEDURE` and `DROP FUNCTION` changed only the routine's own database.
- **Fix.** They now revoke every account's and role's grants on the routine (`account/dropped.go`). No transaction spans the two databases, so the grants go first: a crash in between leaves a routine without its grants, and never the reverse. As in MySQL, a `DROP` that finds no routine revokes nothing, and neither does `DROP DATABASE`.
- **Wrong guess.** That the statement could always run again after a conflict. An account may have dropped the routine by the very grant that is now gone, so that one is told of the conflict instead.
- **Test.** The last two scenarios of `sql/wire/testdata/grants.txt`.
- **Cost.** Dropping a routine that has grants takes as long as a `REVOKE` more. A script that drops a routine and makes it again must grant again, as in MySQL, and here that includes the account which runs it.
