# A new foreign key passed its parent's `READ` lock

- **Found by** a comparison with MySQL 8.4.
- **How it showed.** While one session had `LOCK TABLES t READ`, another could create a table that refers to `t`. MySQL waits. It also waits to drop such a key, and to drop or rename its table.
- **Cause.** DDL claimed only the table that it named, though it also rewrites the parent's list of children.
- **Fix.** The one function that edits that list claims the parent. As in MySQL, the session's own `READ` lock allows this.
- **Test.** "a foreign key comes or goes only when its parent is not locked by another session", in `readlocks.txt`.
- **Cost.** Such DDL waits for a dump that has locked the parent. A long `ALTER TABLE` meets the lock at its end.
