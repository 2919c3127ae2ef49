# A doubt was nearly twice as wide as its evidence

CI's `TestSeasons`, with seed 47, was refused a restore to a time a minute from any commit. No clock was over 20 s wrong.

**Cause.** A doubt's bound doubled as it grew, so 33 s became 64.

**Fix.** Below a minute it grows by 4 s.

**Wrong guesses.** Small steps above a minute too made a store with wild dates record a doubt at each commit. Leaving the clock's own moves out of the bound lost a doubt that `TestDatesThatWereFollowedAndProveWrongLeaveADoubt` needs.

**Test.** That seed.

**Cost.** A growing doubt is stored more often.
