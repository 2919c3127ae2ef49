# A row that failed a table's rebuild left the table unwritable after an upgrade

Release 0.1.0 accepted `{"iso": ""}` for `iso INT AS (exif->>'$.iso') STORED`. After finalising, the rebuild failed on that row, and the row could be neither changed nor deleted.

- **Cause.** A stale table refused every write, because this release cannot find the entries that another has made in an index on a virtual column.
- **Fix.** Once there is no rollback, nothing will read those indexes again, so `UPDATE` and `DELETE` go ahead without them. A store that is already stuck recovers in the same way.
- **Still refused.** `INSERT`. `UPDATE`, if a unique key has a computed column, since no duplicate could be noticed. Both `UPDATE` and `DELETE`, if the table has foreign keys or children and an index that begins with a plain column and goes on with a virtual one, since a foreign key might search it.
- **Not done.** `varve upgrade --dry-run` still computes no rows, so it does not foresee the failure.
- **Tests.** `TestARowThatFailsARebuildCanBePutRight`, `TestDuplicatesThatFailARebuildCanBeDeleted`.

**Found afterwards.** A table could be changed while it had no children, and then be given one. The new foreign key searched the neglected index, so it accepted a row whose parent was gone and refused one whose parent was there.
After finalising, a search for a parent now uses another index, or fails with error 1235 until the parent has been rebuilt (`TestANewForeignKeyDoesNotSearchANeglectedIndex`).
