# A `DOUBLE` with many places showed noise

- **Found by** an independent tester.
- **How it showed.** A `DOUBLE(20,15)` showed -122.419399999999996 for -122.419400000000000.
- **Cause.** The exact binary value was printed.
- **Fix.** Zeros follow the shortest digits that identify it.
- **Test.** `sql/wire/testdata/as-in-mysql.txt`.
- **Cost.** None.
