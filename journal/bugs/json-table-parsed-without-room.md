# JSON_TABLE parsed its document without asking for memory

A document of 30 MB took a node to over twice its `--memory`. The JSON functions estimate a document before they parse it, and `JSON_TABLE` did not.
Now it holds that estimate for as long as it walks the document. The test is `TestJSONTableAsksForRoomForItsDocument`.

`JSON_TABLE` also skipped their limit of 100 levels, so a document of 9,000 could be stored through it. It now fails with 3157, as in MySQL. The test is `TestJSONTableRefusesADocumentThatIsTooDeep`.
