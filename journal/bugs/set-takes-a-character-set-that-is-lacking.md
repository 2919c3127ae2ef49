# SET took a character set that Varve lacks, and then sent wrong text or broke the session

After `SET character_set_results = cp1251`, results were labelled cp1251 and held UTF-8. `SET NAMES gbk` panicked after it had assigned the variables, and so did every later `SET`.

The library checks only that a name is one of MySQL's. `SET` now checks that Varve has the character set or the collation before it assigns anything, for `SET GLOBAL` too.
A value that an older node forwards is checked in the same way.

Test: `sql/wire` modes.txt, "a character set that is lacking is refused, and nothing is assigned".
