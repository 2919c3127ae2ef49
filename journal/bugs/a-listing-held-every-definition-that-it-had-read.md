# A listing held memory for every large view and procedure that it had read

Once [stored definitions were counted](stored-definitions-were-parsed-outside-the-budget.md), a statement kept each tree that was too large for the node's cache until it ended.
That suits a query, whose plan points into its views. But `information_schema.views`, `columns` and `routines` pass over all of a database's definitions, and kept over half a megabyte for each one of 16 KB.
About ninety of those fill the working memory of a node of 256 MiB, after which such a listing fails with 3170.

Describing now gives back the room of each definition before it parses the next, and a listed routine keeps only its heading. The test is `TestAListingHoldsOneStoredDefinitionAtATime`.

Two listings also took a lack of room for a fault of the view: `view_table_usage` left its rows out, and `views` could call it not updatable. They now fail with 3170. No test covers that.
