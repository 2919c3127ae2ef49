# A few bytes of geometry ended the node

An account without `SUPER` wrote a line that claimed four billion points into a spatial column, and the node ran out of memory. A long job that indexed `ST_GEOMFROMWKB` did the same.
The SQL library allocates by the counts in the bytes. Asking for `SUPER` covered neither a write to an existing column nor an evaluation without a session.

Now `row.CheckGeometry` walks the bytes wherever they become a geometry, for every account, and the `FROMWKB` functions do too. Collections may nest 100 deep; stored ones are read at any depth.
The test is `TestAGeometrysCountsAreCheckedBeforeItIsMade`.
