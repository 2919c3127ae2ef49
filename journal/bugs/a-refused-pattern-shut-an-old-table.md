# A refused pattern shut an old table

- **Found by** an independent tester, before the release.
- **How it showed.** A table of 0.3.0 whose generated column had `REGEXP_SUBSTR(s, '...([/\w.-]*)*')` gave 1235 to `SELECT *`, writes and dumps.
- **Cause.** The new refusal of patterns that repeat what may be empty reached stored expressions too.
- **Fix.** A table's own expressions are exempt.
- **Test.** "a table stays in use though its pattern repeats what may be empty", in `stored-values.txt`.
- **Cost.** There such a pattern can still end a match, or fill a group, otherwise than ICU, in a new table too. The other new refusals of patterns still reach old tables; nobody has tried those.
