# The check of a backup hung on a silent store

`varve check` of a backup still ran 150 s into an outage. **Found by** a tester of [the fix for other commands](commands-hung-on-a-silent-server-or-store.md).

- **Cause.** The command watched one client of the store, and a backup is read through two others.
- **Fix.** The watch counts every request that the work makes, through any client.
- **Test.** `TestTheCheckOfABackupGivesUpOnASilentStore`, in `cmd/varve`.
- **Cost.** Such a check no longer outlasts an outage of over a minute.
