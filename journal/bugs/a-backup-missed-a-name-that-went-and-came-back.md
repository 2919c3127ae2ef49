# A backup missed a name that went to another database and came back

- **Found by** an independent tester.
- **How it showed.** Two names were swapped, and swapped back, between two rounds that were further apart than any retention. `recover --to` a time in between gave the wrong database, with status 0.
- **Cause.** The cluster had forgotten the swap, and a database that had the name at both ends of the forgotten time was taken to have had it throughout.
- **Fix.** That guess is deleted. Such a time needs an ID, as it does for a restore.
- **Test.** `TestATimeWhoseHoldersWereForgottenBetweenTwoRoundsNeedsAnID`.
- **Cost.** The cluster does not record which names it has forgotten, so every database needs its ID for that time.
- **Our own regression.** A tester saw that the gap made a moved tenant's left-over seem to have got its name last. That now needs an ID too: `TestAGapInItsNamesDoesNotMakeALeftOverTheLastHolder`.
