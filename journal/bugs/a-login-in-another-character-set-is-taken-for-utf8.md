# A login in another character set was taken for UTF-8

A client that logged in as `gbk`, `sjis` or `big5` escaped its strings by that set's rules, where a backslash's byte can be the second half of a character. Varve read a backslash,
and ran the next quoted value as SQL. A client that logged in as `latin1` read `cafÃ©` for `café`, and its searches found nothing.

The login took only the collation's rules, and never its character set. `COM_CHANGE_USER` ignored both. Now each does what `SET NAMES` does, and a character set that Varve lacks is refused.
A number that names no collation we know stands for the default, as in MySQL.

Refusing all that is not ASCII, as `SET NAMES latin1` used to, would not do for `latin1`. Stock clients name it when they have no locale, and send images inside strings.
So its statements, parameters and column names are converted, on the node that the client is connected to. A string after an introducer such as `_binary` is left alone.
So is the password in `CREATE USER` and `ALTER USER`, since a client hashes its bytes as they are. The user's name at a login is converted. At first we had both the other way
round, and a `latin1` client could not log in to an account that it had just made.

The costs:

- A client that says `latin1` and sends UTF-8 used to be understood by accident. It now stores each byte as a character, as it does in MySQL.
- There is a cluster version, `Latin1Statements`, so that an owner can tell a converted statement from one that an older node has forwarded as it was.
  Between an older node and a newer one, a `latin1` statement that is not all ASCII is refused.
- The messages of errors are still in UTF-8.

Tests: `sql/wire` TestALoginInACharacterSetThatIsLackingIsRefused, TestLatin1IsConvertedBothWays, TestALatin1ClientLogsInToTheAccountThatItMade and TestOtherCharacterSetsSendOnlyASCII.
