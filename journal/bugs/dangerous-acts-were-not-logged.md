# Acts that destroy history or grant SUPER were not logged

`varve backup --retain 10s` cuts a backup's history for good, and left no line in the log. The backup commands were added to the table after the loop that wraps the others, because
a refused URL may hold a secret, and because `--follow` calls them every two seconds. Each had to remember to log itself, and two of eight did.

Now one loop wraps every command, and a command is quiet only if it is on the list of queries. A refused URL is blanked out before the line is written. A round of following is left out only
if it repeats the last call for its database, with the same account and outcome, within an hour. Remembering every distinct call would not do: a retention that is cut, raised and cut again must show three times.

`CREATE USER ... IDENTIFIED BY ... DEFAULT ROLE dba` hid the role, since everything from the password to the next comma was taken for a secret. `ACCOUNT UNLOCK` and `RETAIN CURRENT PASSWORD` were hidden likewise.
The secret now ends at the next clause. The line was also cut at 1,000 bytes, which could hide the last accounts of a `GRANT`; the limit is now 64 KiB.

The tests are `server` TestActsThatDestroyHistoryOrGrantPrivilegesAreLogged and `parse` TestRedactedNamesAccountsButNoPasswords.
