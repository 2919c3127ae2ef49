# A consistent snapshot overruled `READ COMMITTED`

- **Found by** an independent tester.
- **How it showed.** After `WITH CONSISTENT SNAPSHOT`, statements under `READ COMMITTED` missed acknowledged commits.
- **Cause.** The clause was taken for the stronger wish, and a test said so. MySQL ignores it at that level.
- **Fix.** It is ignored, with MySQL's warning, except for a dump tool and an account that has a feed.
- **Test.** `readcommitted.txt`.
- **Cost.** None.
