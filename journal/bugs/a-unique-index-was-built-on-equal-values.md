# Before an upgrade was finalised, a unique index could be built on equal values

**How it showed.** On an upgraded node, `ADD UNIQUE`, `ADD PRIMARY KEY`, a change of collation and an import all accepted `'ß'` beside `'ss'`, though `INSERT` refused the pair.

**Cause.** Until then a new index has [the older keys](unicode-collations-weighed-one-character-at-a-time.md), so that the previous release can use it. A build finds duplicates only by their keys.

**Fix.** Such a build also fills a unique index with the current keys, and drops it before the table's description is stored. An index that is only built again gets no such check, as it may hold equal values already.

**Cost.** Before finalising, each such index is built twice. A job or an import that an earlier build began on one starts again from the beginning.

**Tests.** `TestAnOutdatedIndexIsNotBuiltOnEqualValues` and `TestAnImportIntoAnOutdatedIndexRefusesEqualValues` in `sql/storage`.
