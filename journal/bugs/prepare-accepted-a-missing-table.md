# `PREPARE` accepted a missing table

`PREPARE s FROM 'UPDATE missing ...'` succeeded, so a script went on where MySQL stops with 1146.

**Found by** an independent tester.

- **Cause.** It only parsed its text.
- **Fix.** It describes the statement, as the binary protocol does, in a procedure too.
- **Test.** `sql/wire/testdata/placeholders.txt`.
- **Cost.** `PREPARE` needs the statement's database to be available.
