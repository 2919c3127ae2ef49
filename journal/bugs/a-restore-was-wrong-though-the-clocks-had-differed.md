# A restore was wrong in silence, though a node had seen its clock contradicted

Independent testers and reviews found seven cases. In each, a restore or an `AS OF` held a later commit, or lacked an earlier one.

| case | the evidence that was thrown away |
|---|---|
| A freeze of under 2 s, with or without NTP | A date that was ahead, but by less than the threshold. |
| The sixth freeze in a row | Dates that were taken for wild. |
| Wrong dates from the start, or after an idle spell | The machine's own clock. |
| A clock 0.9 s ahead | Dates that were taken to lag. |
| A freeze beside slow replies | Requests that were dated seconds after they were sent. |
| An owner that died before any reply | The `Last-Modified` of its segments. |
| A database that moved before NTP's next sample | All that its former owner learnt afterwards. |

- **Cause.** The clock tried to decide which witness was wrong, with a rule for each fault. Where it could not, it chose one and said nothing.
- **Fix.** [One rule](../clocks.md#exact-or-refused): any contradiction is a doubt, which is stored, and refuses the restores that it could change.
- **Tests.** `engine/db/exact_or_refused_test.go`, and the planted bugs named `doubt-*`.
- **Cost.** [Some requests, and some needless refusals](../clocks.md#what-it-costs).
- **Wrong guess.** [An earlier page](a-restore-into-a-freeze-held-later-commits.md) rejected `Last-Modified`, since it refuses restores after some ordinary crashes. That is only a cost, of a few seconds.
