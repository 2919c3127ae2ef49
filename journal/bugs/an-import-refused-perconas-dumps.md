# An import refused every dump that Percona Server's mysqldump had written

Those dumps begin and end with a `SELECT ... INTO` and several `PREPARE` and `EXECUTE` statements, which look for the RocksDB engine and turn its bulk loading on and off.
When the importer began to refuse whatever it does not know to be safe, it refused these too, at the dump's first lines.

It now follows that one pattern, and ignores it. A `PREPARE` is ignored only if the statement just before it chose between two texts that both concern nothing but RocksDB. Any other is still refused.

Test: `TestPerconasStatementsForRocksDBAreIgnored`.
