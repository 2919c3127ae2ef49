# The greeting named another collation than the server's

An independent tester connected from PHP with no character set. `'😀' = '😁'` was 1, and comparing a column with a user variable gave 1267. Release 0.3.0 did the same.

**Cause.** The greeting named utf8mb3, and that driver logs in with whatever the greeting names.

**Fix.** It names `utf8mb4_0900_ai_ci`, as MySQL 8.4's does.

**Test.** `TestTheGreetingNamesTheServersCollation`.

**Cost.** Such a client's literals now compare by that collation, so trailing spaces count.
