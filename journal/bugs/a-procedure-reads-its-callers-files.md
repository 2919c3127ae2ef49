# A tenant's procedure could read files from the machine of whoever called it

`LOAD DATA` was refused when a procedure was created, but not when the procedure ran it with `PREPARE` and `EXECUTE`. If root called it from a
client that allows local files, the file landed in the tenant's table.

It is now refused, with the same error, where a procedure's statements are run.

Test: `sql/wire` definers.txt, "a procedure cannot ask its caller for a file".
