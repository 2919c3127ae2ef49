# `varve doctor` passed a store that spoils large objects

An independent tester put a gateway before the store that cut bodies at 1 MiB, and another that dropped the condition from large writes. Both passed.

**Cause.** The large object was read and thrown away, and every race was of eight bytes.

**Fix.** Its bytes are compared, and a second large write of its name must lose.

**Test.** `TestUnfitStoresFailTheRightCheck`.

**Cost.** 8 MiB more are transferred.
