# Some of MariaDB's DDL blocked a cutover

- **Found by** an independent tester.
- **How it showed.** The cutover refused after `MODIFY` beside a check named `t_chk_1`, `ADD CONSTRAINT FOREIGN KEY name`, a new check beside one with a backslash, or `CHARACTER SET utf8mb4, COLLATE x`.
- **Cause.** Such a name was taken for that of a column's own check. MariaDB prints a string that has an introducer without its escapes. The other spellings were not known.
- **Fix.** The source is asked which checks have such names. The spellings are read, and so is `ALTER ONLINE TABLE`.
- **Test.** `TestMovingInFollowsMariaDBsSpellings`.
- **Cost.** One query of the source for each such statement.
