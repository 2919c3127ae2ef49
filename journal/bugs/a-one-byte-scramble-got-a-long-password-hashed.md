# A stranger could have a password of 60,000 bytes hashed, which took gigabytes

The hash of `caching_sha2_password` takes memory in the square of the password's length, so Varve checks such passwords itself, with a limit.
It left every scramble of under two bytes to the library, believing that those mean "no password". The library takes only an empty scramble
and the single byte 0 for that. For the byte 1 it asked for the password, and hashed it.

Now `account.Authenticate` checks every password, and only those two scrambles are decided without reading one. The test is `TestNoScrambleGetsALongPasswordHashed`.
