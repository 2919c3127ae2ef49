# A reset of the connection forgot SET ROLE

An independent tester confined a connection to a role that only reads, reset it as a pool does, and could write again. MySQL 8.4 keeps the role. Release 0.3.0 did not.

**Cause.** A reset starts a new session, and the choice of roles is a session variable.

**Fix.** The new session takes the old one's roles, as it did its current database.

**Test.** `TestAResetKeepsTheChoiceOfRoles`.

**Left as it is.** After a reset MySQL has the server's character set, and Varve has the login's, which is the one that the driver still encodes in unless it has sent `SET NAMES`.
