# A routine that was moved in took another collation

- **Found by** an independent tester.
- **How it showed.** A function that was made before `ALTER DATABASE ... utf8mb4` found Müller equal to Muller only in Varve.
- **Cause.** Its variables keep the collation that the database had then. The copy ignored that column of `SHOW CREATE`.
- **Fix.** The database has that collation while the routine or trigger is made. The cutover compares the collation of each variable.
- **Test.** `TestMovingInKeepsEveryByteOfADefinition`.
- **Cost.** Two more commits for each such routine.
