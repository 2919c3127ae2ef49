# `BEGIN` inside a `READ ONLY` transaction allowed writes

- **Found by** a comparison with MySQL 8.4.
- **How it showed.** After `START TRANSACTION READ ONLY` and `BEGIN`, an `UPDATE` succeeded. MySQL gives 1792.
- **Cause.** Only `AND CHAIN` carried a transaction's access mode and isolation level on to the next. In MySQL a `BEGIN` that ends a transaction does so too.
- **Fix.** Both ask one function for the next transaction's characteristics, in a procedure too.
- **Test.** "BEGIN keeps the access mode of the transaction that it ends", and the scenario after it, in `boundaries.txt`.
- **Cost.** A program that relied on the old behaviour gets 1792, and must say `COMMIT` first, or `READ WRITE`.
- **Wrong guesses.** A transaction that had only set a savepoint passed its mode on at first. An older test showed that MySQL does not count it as begun.
