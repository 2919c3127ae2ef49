# A dump gave MySQL other generated values

After mydumper and myloader from Varve into MySQL, a stored `UPPER(CONCAT('inv-', id))` was `inv-1`. Both tools exited with 0.

**Found by** an independent tester.

- **Cause.** `SHOW CREATE TABLE` gave an expression's strings no introducer, and mydumper's files say `SET NAMES binary`.
- **Fix.** They are shown with `_utf8mb4`, as MySQL's are. One that is not ASCII is shown in hexadecimal, which no conversion of results can change.
- **Test.** `TestAShownExpressionNamesTheCharacterSetOfItsStrings`.
- **Cost.** None.
