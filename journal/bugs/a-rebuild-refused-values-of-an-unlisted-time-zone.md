# A rebuild refused the right values of a time zone that it did not try

- **How it showed.** Writers in `Pacific/Auckland` had filled `expires TIMESTAMP AS (created + INTERVAL 30 DAY) STORED`. `varve upgrade` finalised, and the rebuild then failed with 1235 at the first row whose 30 days spanned a change of the clocks.
  The table took no inserts. No release had this fault.
- **Found by** a tester who was attacking [the fix that seeks a stale value's zone](an-upgrade-kept-values-that-new-rows-did-not-match.md).
- **Cause.** That fix tried fixed offsets and only seven named zones.
- **Fix.** It tries one zone for each history of the clocks between 1970 and 2038, of which the time zone database has 274. So it can also correct a value that reads two instants, if all of them agree.
  The error now first advises a rebuild in the writers' zone, which changes no value that is right.
- **Test.** `TestARebuildGivesWhatANewRowOfTheSameWriterWouldHave` in `storage`.
- **Cost.** A row that no fixed offset explains is evaluated up to 357 times. The list needs a new name when a zone's clocks part from all others.
- **Left open.** The rebuild still stops for a writer at an offset that no place has, such as `+05:20`. To try every minute would keep a count of minutes that is wrong by one, with no error.
  It also stopped at a wrong `TIMESTAMP` made from text with an offset. That is now corrected if every zone gives the same instant: `TestARebuildCorrectsATimestampMadeFromTextWithAnOffset`.
