# Failed rounds kept for ever the corrupt object that failed them

An independent tester deleted the row of a corrupt large value, and retried a backup. Fifteen retention periods later it still failed, even to a new URL.

Each round renewed the pin before it copied, so no history expired. After a round has met corruption, the pin now ends 3 days after the last round that succeeded, or at once if none has. Dropping it outright would have broken the promise to keep for 3 days what a backup lacks.

Test: `tenant/lifecycle` TestRoundsThatFailDoNotKeepTheCorruptObject.
