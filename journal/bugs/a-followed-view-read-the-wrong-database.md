# A followed view read the wrong database

- **Found by** an independent tester.
- **How it showed.** After `USE archive`, `CREATE VIEW shop.w AS SELECT id FROM t` read `shop.t` in Varve.
- **Cause.** All followed DDL runs in the database that is moving.
- **Fix.** Such a view stops the import, as one that names the other database does. The cutover also takes each view's text from the source, which is fully qualified.
- **Test.** `TestMovingInStopsBeforeAGap`.
- **Cost.** None.
