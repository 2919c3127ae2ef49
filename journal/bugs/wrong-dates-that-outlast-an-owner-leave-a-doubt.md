# Wrong dates that outlast an owner leave a doubt (still open)

An independent tester pointed out that this case had lost its test. The store's dates are an hour ahead, the owner records a doubt, and its process ends. The dates are then mended, but the period stays refused (1210), though every commit time was right.

- **Cause.** Only the clock that raised a doubt can withdraw it, [by a note](../clocks.md).
- **Fix.** None is known. A successor sees right dates and a doubt, as it would if the owner had been frozen for an hour.
- **Test.** `TestKnownBugWrongDatesThatOutlastAnOwnerLeaveNoDoubt`, in `test/knownbugs`.
