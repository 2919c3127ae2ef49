# An import with --replace, run again after its rename had committed, dropped what had been written since

If the reply to the last rename was lost, the command advised running it again. That loaded the dump once more, and replaced the database that was by then in use.

Nothing recorded that the database was this import's.

The table of steps is now dropped only after the rename. An import that finds its own table in the target drops it, and says that the work had been done.
Once the command knows of the rename, it never advises running it again.

Test: `TestAnImportIsNotReplacedByItself`.

Cost: the table can be seen for a moment in the imported database. `--replace` has to read the catalog of the database that it replaces.
