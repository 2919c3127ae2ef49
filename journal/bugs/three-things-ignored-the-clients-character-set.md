# Three things ignored the client's character set

Ruby got a computed JSON value as bytes. A latin1 client got error messages in UTF-8, and its `N'...'` strings were read as latin1.

**Found by** an independent tester.

- **Cause.** Every document was described as a column's is. Only names were converted for the client. `N` was not taken for an introducer.
- **Fix.** Each follows MySQL.
- **Tests.** `TestOnlyAColumnsDocumentIsDescribedAsBytes` and `TestALatin1ClientsErrorsAreLatin1AndItsNationalStringsUTF8`.
- **Cost.** None.
- **Left open.** Under `SET NAMES binary`, an `N'...'` string is still bytes.
