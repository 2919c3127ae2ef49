# The OK of a prepared write had no summary and no warnings, and any other's summary had a wrong length

Node's mysql2 always gave `changedRows: 0` from `execute`, and PHP's `mysqli_info()` stopped after 35 bytes.

- **Cause.** The protocol library drops both in the binary protocol, and writes `#` for the length in the text protocol.
- **Fix.** Varve writes every statement's OK, and discards the library's.
- **Test.** `TestAnOKHasItsSummaryAndItsWarnings`.
