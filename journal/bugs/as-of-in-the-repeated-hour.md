# `AS OF` read an hour too early in the hour that is repeated when summer time ends

With a named `time_zone`, during the second 01:00 to 02:00, `AS OF NOW() - INTERVAL 5 MINUTE` gave the rows of an hour before. A `DATETIME` has no offset, and `AS OF` took the first of its two instants.

Such a time is now error 1210, which asks for an offset, and so is a time that the clocks skipped. It is accepted if its second instant is still to come, or is the statement's own `NOW()`.
The test is `sql/storage` TestAsOfRefusesATimeThatTheClocksShowedTwice.
