# `TEXT(n)` was given too little room

`TEXT(200)` in utf8mb4 became a `TINYTEXT`, which holds 255 bytes. So 200 Japanese characters were refused, or cut short outside strict mode.

The length was passed to a library function that takes it for bytes. MySQL's manual says that it counts characters, and MariaDB agrees. It is now multiplied by the
character set's longest character. Columns that exist keep their type: `ALTER TABLE ... MODIFY` widens one.

The scenario "the length in TEXT(n) is in characters", in `internal/sql/wire/testdata/alteredrows.txt`, shows it. Three of go-mysql-server's own cases expect the
library's mistake. They are not excused: the harness gives them MySQL's answers, which must match exactly.
