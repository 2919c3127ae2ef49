# An import ran statements against the live database that its dump named

`varve import shop_test live.sql` emptied `live.t` if the dump said `DROP TABLE live.t`, and installed a qualified trigger on the live table.

The importer recognised statements by patterns, and ran whatever matched none, with an administrator's privileges.

It now divides statements with the server's lexer, and takes only listed kinds. Its sessions set `varve_import_into`, after which the server refuses them every other
database, accounts and global settings. The server also leaves the dump's original name out of definitions, with the code that does so for stored views, since only a parser can tell a database from an alias.

Tests: `TestTheDumpsOriginalNameMeansTheImportedDatabase`, `TestAnImportChangesNothingOutsideItsDatabase` and `TestAnImportsSessionIsConfinedOnEveryNode`.

Cost: the cluster version `ConfinedImports`. A dump cannot be imported through, or onto, a node of an earlier build. Scripts with other kinds of statement need a client.
