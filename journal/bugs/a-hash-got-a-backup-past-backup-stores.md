# A `#` got a backup past `--backup-stores`

An independent tester gave `s3://west/backups/#?endpoint=A`. The guard cut the text at `?`, and saw the allowed settings. The driver took them for a fragment, and wrote to the default endpoint.

Both now go by one parser, which refuses a `#` and a setting that is given twice. The same mistake let `file:///allowed?` name another directory.

Test: `objstore/stores` TestAURLIsWithinAnotherOnlyWithTheSameSettings.
