# A recursion from a placeholder had no room to grow

A path that began as a `?` gave 1406 once it passed 255 characters.

**Found by** an independent tester.

- **Cause.** The column had the width by which plans for short strings are told from those for long ones.
- **Fix.** Such a column has any length.
- **Test.** `sql/wire/testdata/placeholders.txt`.
- **Cost.** None.
