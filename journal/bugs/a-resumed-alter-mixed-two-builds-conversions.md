# A resumed ALTER TABLE mixed two builds' conversions

- **How it showed.** An earlier build was killed while it changed a `TINYINT`, which was 1 in 524,288 rows, to `ENUM('0', '1')`. This build resumed the job. Ten rows that had been updated meanwhile became `'1'`, and all the others `'0'`.
- **Cause.** A job is resumed if its digest is the same. That had the table's stamp, which changes only with computed columns, and nothing about how the build converts values.
- **Fix.** A rewrite that converts a column to `ENUM`, `SET`, `BIT`, `JSON` or a binary type, whose conversions have been corrected, has another digest. A later correction must change the digest too.
- **Test.** `TestACorrectedConversionDoesNotResumeAnEarlierBuildsJob`. With both programs, the case above now gives `'1'` in every row.
- **Cost.** Such a job starts again when it passes from one of these builds to the other. The paused one is discarded once the table has changed.
- **Wrong guesses.** That every conversion could start again. `TestOldUnfinishedJobsAreStillRead` requires an old job to be resumed.
  And that conversions to binary types were unchanged. `'a@b'` in a `swe7` column lost its last byte in the rows that the earlier build had converted.

## Again, and the end of the list

An independent tester drained a node of 0.3.0 during `MODIFY at DATE`. Of 500,000 equal values, 147,238 became one day and the rest the next: this release rounds, and nobody had added that to the list of corrected conversions.
The list is now deleted. A job that converts, computes or checks values names its release, so another release starts it again. `TestNoConversionResumesAnotherReleasesJob` replaces the seven tests of the list's entries, which this page and others name.
The cost is that every such job which is under way in a roll starts again, once. One that only copies values, or widens whole numbers, still resumes: our first fix restarted that too, and the test of old buckets caught it.
