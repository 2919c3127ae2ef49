# An import loaded what an object had just replaced

- **Found by** an independent tester.
- **How it showed.** An import that began 2 s after an upload had yesterday's rows, and exited with 0.
- **Cause.** Both listings and both reads were within the time for which a store may be stale. Only a directory waited.
- **Fix.** The last listing is at least 15 s after the start.
- **Test.** `TestAnObjectThatHasJustBeenReplacedIsNotImportedAsItWas`.
- **Cost.** No import from a store takes under 15 s.
