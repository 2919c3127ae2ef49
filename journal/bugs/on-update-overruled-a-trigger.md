# `ON UPDATE CURRENT_TIMESTAMP` was applied after the `BEFORE UPDATE` triggers

`SET NEW.changed = OLD.changed` was overruled, and a trigger that copied `NEW.changed` stored the old time.

- **Cause.** The row was stamped last.
- **Fix.** A row that the statement changes is stamped before the triggers, as in MariaDB. One that only a trigger changes was at first stamped after them, until MySQL 8.4 was seen not to stamp it at all.
- **Tests.** `sql/wire/testdata/stamps.txt`.
