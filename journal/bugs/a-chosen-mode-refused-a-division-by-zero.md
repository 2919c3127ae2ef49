# A division by zero failed a write in a mode that allows it

After `SET sql_mode = 'STRICT_TRANS_TABLES'`, `UPDATE t SET v = v / 0` gave 1365. MySQL stores NULL.

**Found by** a developer, in the [review of accepted differences](../accepted-differences.md#what-is-left).

- **Cause.** Varve's default mode lacks `ERROR_FOR_DIVISION_BY_ZERO`, and yet should fail such a write, as MySQL's default does. So every strict mode failed it.
- **Fix.** The write fails only if the mode has that flag, `TRADITIONAL` or `NO_ENGINE_SUBSTITUTION`. The last has been in the default of every build. So it is in the copies that routines, dumps and older nodes hold, and in what a client makes of `@@sql_mode` with `CONCAT` or `REPLACE`. Those behave as before.
- **Test.** `sql/wire/testdata/division-by-zero.txt`.
- **Cost.** A routine that was made in such a chosen mode now stores NULL where it failed. In a mixed cluster, that depends on the owner's build. The warning is still given, where MySQL has none.
- **Left open.** A chosen mode with `NO_ENGINE_SUBSTITUTION` still gets the needless error, since it may as well be a dump's copy of a mode that was made from the default. That was [fixed later](../accepted-settings.md#division-by-zero).
