# Bytes that were valid UTF-8 were masked as a number

From Go, `WHERE (? & mask) = base` put the address 10.1.2.3 in every network, though not 10.1.2.200.

**Found by** an independent tester.

- **Cause.** The driver sends bytes as a string, and the protocol's decoder took a string for bytes only if it was not UTF-8.
- **Fix.** The decoder no longer looks at the content. [The context](a-placeholder-had-the-type-that-it-was-sent-in.md) decides.
- **Test.** `TestBytesSentAsAStringGoByTheirContext`.
- **Cost.** A string that is not UTF-8 is no longer taken for latin1 by a latin1 column. It gives 1366.
