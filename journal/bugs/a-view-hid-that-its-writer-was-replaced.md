# A view hid that its writer had been replaced

The first run of `make seasons` in CI failed at seed 65 with shared logs, as did 4 of 30 repeats of that seed. A frozen node had woken and claimed a database, and the
owner that it replaced was then asked for a view. It answered only "not committed", where every other operation says `base.ErrFenced`. No answer was wrong.

- **Cause.** A view of a recent moment first makes an empty commit. `settle` turned that commit's error into text, so that an unknown outcome would not reach the caller. The fence went with it.
- **Fix.** `settle` passes a fence on, and still hides the outcome. The simulation is unchanged.
- **Test.** `db` TestAViewThatFindsItsWriterReplacedSaysSo.
