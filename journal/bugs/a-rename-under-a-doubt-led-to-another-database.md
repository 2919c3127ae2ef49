# A rename under a doubt led to another database

An independent tester found this. A node followed dates that were 5 s ahead, and had recorded a doubt. One of its databases was renamed to `shop`. A restore of `shop` to a second later gave the name's earlier holder, with status 0.

- **Cause.** The record of a name says when it passed, by the clock of the new holder's owner. That time was taken as exact. It led to the old database, whose own commits were in no doubt.
- **Fix.** The barrier that dates the change now brings the bound of any doubt about it, and the record keeps that. A time within the bound needs an ID. Restores, `AS OF` and backups all take the span from `Former.Passing`.
- **Test.** `TestANameIsRefusedNearAHandoverThatWasDatedInDoubt`, with the clock wrong in each direction.
- **Cost.** The record has a new field, from cluster version 58. The span stays refused even if the doubt is later withdrawn. Commits pay nothing.
- **Rejected.** Widening the record's two times needs no new field. But the later one also says how long the old database had the name, which decides what grants its past needs. Refusing the rename would stop `CREATE DATABASE` beside a store whose `Date` lags.

## Doubts that the record lacks

Before the upgrade the field cannot be stored, since 0.3.0 compares a record byte by byte before it changes it. Nor does a doubt that arises afterwards reach the record.

- **Fix.** A restore by name reads the stored doubts of the name's next holder, and refuses a time at which that one may already have had the name. A backup of the next holder claims those times too, so a recovery by name finds two claims.
- **Tests.** `TestANameIsRefusedNearAHandoverWhoseDateIsDoubtedLater`, and the test above at version 57.
- **Cost.** A restore by name to an earlier holder makes a few more requests.
