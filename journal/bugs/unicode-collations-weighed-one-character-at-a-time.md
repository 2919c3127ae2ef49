# The Unicode collations gave each character exactly one weight

**How it showed.** In the default collation, `'Strasse'` did not find `'Straße'`, and a unique key took `'José'` twice if one was spelled with a combining accent.
`utf8mb4_unicode_ci` took such an accent for a space, so `REPLACE` deleted a row with another name. `utf8mb4_0900_as_cs` sorted `'Apricot'` after `'avocado'`.

**Cause.** go-mysql-server's collations rank single characters. The Unicode Collation Algorithm weighs whole strings, with expansions, ignored characters, contractions and levels.

**Fix.** Comparisons and keys take their weights from Vitess, which has MySQL's tables. `LIKE` still goes character by character, as in MySQL.
An index on a prefix is searched by its first primary weights, since equal strings need not have equal first characters.

**Indexes that exist** keep their keys, and so do those made before the upgrade is finalised, which the previous release must be able to use. We weighed three ways to read them.

- Keeping the old comparisons until the upgrade is finalised would make the meaning of `=` a property of the store, and `AS OF` would need another way in any case.
- Reading the whole index for every lookup would make each insert into a unique index a scan.
- We search for every spelling. An old weight says which new weights its character has, so a lookup follows the wanted string, and at each
  character also takes the keys that go on with anything else that fits. Nearly all those ranges are empty.

**Costs.** In one run on 20,000 e-mail addresses in memory, a lookup in an old index took 118 µs and an insert 157 µs, against 9 and 12 µs in a rebuilt one. Until it is rebuilt, an old index gives no order, and a range or a `LIKE`
reads all of it. So does a lookup, in the languages that have contractions; there `LIKE` uses no index even afterwards. Tables that store the result of comparing such text must be
rebuilt before they can be written. Vitess brings 3 MB of tables under the Apache licence, and links glog (Apache), tint and go-isatty (MIT) and vtprotobuf (BSD).

**A wrong guess.** An old index can also have one key for two different values. Reporting that as a duplicate would have let `REPLACE` go on deleting the other row, so it is error 1235.

**Tests.** `TestUniqueKeysRefuseOtherSpellings`, `TestIndexesOnTextAgreeWithScans`, `TestOutdatedIndexesKeepTheirDuplicatesUntilRebuilt` and `TestAnAccentIsNotTakenForASpace` in `sql/storage`;
`collation_test.go` in `sql/sortkey`; `TestUpgradeNamesTheRowsThatAreNowEqual`, with real older builds.

**Found afterwards.** A generated `ENUM` or `SET` that is made from text names its member by comparison, so its table is stale too (`TestOnlyTablesWhoseAnswersWereCorrectedMustBeRebuilt`).
And a stale table with equal values in a unique index could be neither rebuilt nor written once the upgrade was finalised. Its first rebuild now keeps the older keys, and a second replaces them
(`TestAStaleTableWithEqualValuesCanBePutRight`). See also the pages on [locks](writers-queued-for-an-older-index-on-text.md) and on [builds](a-unique-index-was-built-on-equal-values.md).
