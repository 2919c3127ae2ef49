# ON UPDATE CASCADE into a column of less precision left orphans

A `DECIMAL(4,2)` parent went from 78.9 to 78.94, and its `DECIMAL(4,1)` child kept 78.9. `ON DELETE CASCADE` then missed the child.

- **Cause.** The cascade converted the key for the child and refused only a misfit, but rounding is none.
- **Fix.** The update is refused with 1451 unless a search for the parent's children would find the converted key. That also covers the siblings: `BINARY`
  pads, `CHAR` trims, and a `DATETIME` child of a `TIMESTAMP` is shifted outside UTC.
- **Tests.** The scenarios about cascades in `sql/wire/testdata/values.txt`.
- **Damage.** `varve check` counts the orphans: `TestACheckCountsRowsThatHaveLostTheirParents`.
