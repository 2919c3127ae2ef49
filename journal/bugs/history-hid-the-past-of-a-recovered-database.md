# `varve history` hid the past of a recovered database

An independent tester restored a recovered database to a time before the earliest that `varve history` gave.

With no horizon, the list took the time of the first manifest for the beginning. It now does so only for a database that began empty. A corrupt first manifest no longer fails the whole list either.

Test: `tenant/lifecycle` TestTheHistoryOfARecoveredDatabaseBeginsWithItsSources.
