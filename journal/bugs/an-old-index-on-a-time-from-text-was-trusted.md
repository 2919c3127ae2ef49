# An old index on a `TIME` from text was trusted

- **Found by** an independent tester. It came with a fix of how text is rounded to a `TIME`.
- **How it showed.** Before `varve upgrade`, an index of 0.3.0 on such a generated column missed rows whose text had over six places, and a unique one took a duplicate.
- **Cause.** The conversion had changed, but was still listed among the expressions that are known to be unchanged.
- **Fix.** It no longer is.
- **Test.** A case in `TestTheUsualIndexesOnExpressionsServeThroughoutAnUpgrade`.
- **Cost.** Such an index is not used until the upgrade.
