# A parameter of '00' meant the year 0000

- **Found by** a review of changed tests, before the release.
- **How it showed.** `DELETE ... WHERE year_column = ?` with `'00'` deleted the year 0000. The literal means 2000.
- **Cause.** The new typing of placeholders read the string as a number. The fuzzer missed it, since it had been changed to compare a prepared statement only with itself.
- **Fix.** A zero stays text there. The fuzzer compares with the text again, and accepts a difference only if MySQL, prepared, gives our answer.
- **Test.** "the strings '0' and '00' beside a YEAR are 2000, as their literals are", in `placeholders.txt`.
- **Cost.** None.
- **Still loose.** The same review found that the fuzzer's excuse for an order by JSON accepts any answer once a case has a `LIMIT`.
