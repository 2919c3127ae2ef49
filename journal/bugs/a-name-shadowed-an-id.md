# A database whose name was another's ID was restored in that one's place

After `varve branch shop --as <the ID of shop>`, a restore of `shop` had the branch's rows. The code turned an ID into text and looked that up as it would
a user's argument, names first.

`State.WithID` now looks up IDs alone, and an argument that is a known ID always means that database. A new name cannot be the ID of a database that exists or can be restored.
A database that already has such a name keeps it in SQL, and commands reach it by its own ID.
The test is `tenant/lifecycle` TestAnIDNeverLeadsToADatabaseThatHasItForAName.
