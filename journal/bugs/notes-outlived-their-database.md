# Notes outlived their database

The long simulation found this as soon as a stopping node began to leave [notes](../clocks.md#exact-or-refused). Until then it had never written one.

- **Cause.** Nothing deleted notes, and a former owner wrote them even for a database that had been purged.
- **Fix.** Erasing a database deletes its notes. A former owner first looks whether the database has been purged. The collector's grace covers a note that is on its way, as it does a late upload.
- **Test.** `TestSeasons`, at seeds 17, 18 and 20.
