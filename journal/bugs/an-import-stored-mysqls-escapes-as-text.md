# An import stored MySQL's escapes as text

`INTO OUTFILE` writes `D:\shoots` as `D:\\shoots`, and the import stored both backslashes. It also took the quotes off a value such as `"Fern"`, which that statement writes as it is.

**Cause.** The reader knew only the CSV of spreadsheets, although it took MySQL's `\N` for NULL.

| option | verdict |
|---|---|
| Decode if the file has `\N` | That is a guess: a file may have no NULL, and other programs write `\N` too. |
| Refuse every backslash unless a flag is given | Ordinary files with Windows paths or JSON would stop loading. |
| **Read text, and refuse if every backslash could be an escape** | Chosen. One sequence that no export writes, such as `\s` or a doubled quote, shows that the file is plain. |

Escapes are decoded only under `--escapes mysql`, or in a directory whose layout says so. Even then, a sequence that no export writes is refused.
The import reads 10,000 lines past the first doubtful backslash before it gives up, so that a large file fails quickly.

**Test.** `TestABackslashIsTextOrAnEscapeOnlyIfThatIsSure`.
