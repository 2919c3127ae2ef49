# A dump that was cut short was imported if a complete one followed it

With one file for each table, a file that ended between two INSERTs was accepted, and `--replace` put the incomplete database in place of a good one.

Any closing comment cleared the one mark that the opening comments shared.

A second opening comment is now refused while the first is unmatched. So are an empty file among others, and a transaction that has no `COMMIT`, which is how a phpMyAdmin dump shows that it was cut.

Test: `TestAWholeDumpDoesNotVouchForAnother`.
