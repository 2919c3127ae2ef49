# MariaDB 11's collations in a dump

MariaDB 11.6 made `utf8mb4_uca1400_ai_ci` its default, so its ordinary dumps failed with 1273.

| option | verdict |
|---|---|
| Implement Unicode 14's weights | Exact, but stored keys would depend on a table for which no MariaDB 11 was at hand to check against. |
| Map it to `utf8mb4_0900_ai_ci`, the usual advice | That has newer weights, but is `NO PAD`. `'a' = 'a '` would become false, and a unique key would take both. |
| **Map it to `utf8mb4_unicode_520_ci`** | Chosen. It is the newest collation of MySQL's that is `PAD SPACE`, and it tells emoji apart. |
| Make the name an alias in the server | `SHOW CREATE TABLE` would claim a collation that Varve lacks, or else change it in silence. |

The import replaces the name, and says so. Two keys that only the new collation takes for equal fail the import with 1062, so no row is lost.
Letters that Unicode added after 5.2 have no other case there, and sort by their code points.

`utf8mb4_uca1400_as_cs` has no match that pads, so the user chooses with `--collation`. Moving in from a running server does not replace collations.

The dumps in the tests were written by hand, in MariaDB's form.
