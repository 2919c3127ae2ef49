# Django refused the version that Varve reported

- **Found by** a review.
- **How it showed.** Django 6.1 wants MySQL 8.4, and Varve reported 8.0.33.
- **Cause.** The number was older than Varve's dialect.
- **Fix.** Varve reports 8.4.0. The lexer still reads version comments as 8.0.33 does, so stored code and forwarded statements mean the same to every release. A client's comments up to 80400 are given that number as they arrive. `mysqldump` now sets `terminology_use_previous`, which exists, and is not sent to other nodes.
- **Test.** `versioned.txt` in `sql/wire`, `TestAVersionCommentMeansTheSameToEveryRelease` and `make clients`. Django 6.1 itself has not been run.
- **Cost.** Each statement is searched for `/*!8`. Until all nodes are upgraded, `VERSION()` may give either number.
- **Not chosen.** To raise the lexer's number would change stored views and routines that have a comment which was skipped.
