# Excuses that MySQL had not seen

- **Found by** a review of the tests' lists of excuses.
- **How it showed.** The engine tests' list of failures said what MySQL does, but had been written from its manual. The fuzzer accepted any answer of Varve's if MySQL gave one of ten error codes, whatever the message.
- **The engine tests.** We recorded the statements of each listed case, with its setup, played them to MySQL 8.4 and to Varve, and read the replies that differed. Of 612 cases, 607 could be played, and 315 had no difference at all. Most of the others differ as the list says, or in a setup that MySQL refuses, in names' case, or in the wording of a description.
- **What was wrong.** Eight cases had been blamed on the library, though MySQL agrees with it or refuses what Varve takes. They are now under Varve's heading. One is [a wrong value](rare-writes-still-differ-from-mysql.md): a line break before digits.
- **The fuzzer.** Each code now excuses only the messages that its reason explains (`beyondMySQL` in `fuzz/vote_test.go`). So a new kind of refusal is reported.
- **Not done.** The replay was made once, and is no part of CI. The fuzzer still has no judge but the unoptimised plan for a statement that MySQL refuses.
