# A login as `binary` was ignored

An independent tester ran `mysqldump --no-create-info --default-character-set=binary`. The dump said `SET NAMES binary` and held UTF-8, so a latin1 `Zoë` came back as `ZoÃ«`.

**Cause.** The session stayed in utf8mb4 if the handshake named the collation `binary`.

**Fix.** It now has the effect of `SET NAMES binary`, as every other collation has that of its own.

**Test.** `TestALoginAsBinaryGetsEachColumnsOwnBytes`.

**Cost.** A client that logs in so and expects UTF-8 from a latin1 column must name utf8mb4.
