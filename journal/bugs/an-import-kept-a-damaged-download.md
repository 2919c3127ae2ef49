# An import kept a damaged download, or mixed two versions of an object

An independent tester flipped one bit of one reply, and the import stored 9000 for 1000. A review found that a replaced object was noticed only through a listing, which may be stale.

**Cause.** Varve's own objects hold their checksums and are never replaced, so the drivers passed on neither a checksum nor a version. The importer read other programs' objects in the same way.

**Fix.** Each reply must have the ETag or generation that was listed, which is also part of the import's name. Each range is read until two reads agree. The whole object must match the store's MD5 or CRC32C, if it has one. Every driver also checks where a `Content-Range` starts.

**Test.** `TestAnObjectIsImportedUndamagedAndInOneVersionOrNotAtAll` and `TestAReplyDescribesItsObjectAndBeginsWhereItWasAskedTo`.

**Cost.** Twice the download. An import from a store that release 0.3.0 began is not resumed, and one that it finished is not recognised as a repeat.

**Wrong guesses.** That the checksum would do alone. Multipart and KMS objects have no MD5, and a resumed import keeps rows that were read before the end of the object was reached.
