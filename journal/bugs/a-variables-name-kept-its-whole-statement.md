# A variable's name kept its whole statement in memory

An independent tester had each of 374 idle connections run one `SELECT ... INTO @id` of 4 MB. A node of 1 GiB passed 1.5 GiB.

A name in lower case was a part of the statement's text, which nothing counted. Values were copied already, and names now are too.

Test: `sql/variable` TestANameDoesNotKeepTheStatementThatItWasCutFrom.
