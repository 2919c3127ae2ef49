# A resumed import ran ALTER, DELETE and RENAME a second time

After one broken connection, a swap of two tables was undone and an index was made twice, with success reported. A phpMyAdmin dump failed on its second `ADD PRIMARY KEY`.

The importer inferred its progress from the state of the database: a table had rows, or a `CREATE` said that its object existed.

Each definition, and each table's rows, is now a numbered step. The commit that makes a step inserts its number into a table of the staging database, whose primary key
refuses a second copy, even from a connection that was thought to be dead. Other statements that change rows are refused.

Test: `TestAResumedImportRunsEachStatementOnce`.

Cost: two more round trips for each definition, and a few more commits for each import.
