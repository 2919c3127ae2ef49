# A `CALL` sent several result sets to a client that could read only one

The client took the second result set for the reply to its next query.

- **Cause.** Nothing looked at `CLIENT_MULTI_RESULTS`, which the protocol library drops.
- **Fix.** The flag is read from the handshake, and forwarded among the client's capabilities. Without it a procedure fails with 1312 at its second result set, and a single one has no OK after it.
  MySQL refuses any such procedure before it begins, but that would break calls that work today. So statements before the second result set may have committed, as with any other error.
- **Test.** `TestAClientThatReadsOneResultIsSentNoMore`.
