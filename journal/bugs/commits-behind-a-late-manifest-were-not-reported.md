# Commits that had overtaken their manifest were not reported as lost

An independent tester reopened a database, committed 20 rows, and left the new manifests out of a replica. `varve recover` gave 1 row of 21, and said nothing.

The search read only the logs that some manifest named. It now also lists the database's later epochs and archives, and every shared log that has segments, and reports what it finds there.

It does not recover those commits. That was the first plan, but the missing manifest is also what says where the earlier log ends, and whether part of it was given up. Each salvage now reads the live segments of every shared log.

The simulation only checked that old commits were recovered. It now also demands that every lost commit of which the replica has a record is reported. It used to excuse any loss whose message had the word "schema". It now asks its own model whether that commit put ingested pages to use, and whether a manifest that vouches for it was due.

Test: `lab/sim/backups` TestCommitsThatOvertakeTheManifestOfTheirLogAreReported.
