# `DATE_ADD` of a string was described as a `VARCHAR`

With server-side prepares, MariaDB Connector/J took its bytes for a binary date, and read a day in the year 2342.

- **Cause and fix.** MySQL and MariaDB make it a `CHAR`, which that driver parses as text. So does Varve now, for `ADDTIME` and `SUBTIME` too.
- **Test.** `TestComputedColumnsHaveTheTypesThatDriversExpect`.
