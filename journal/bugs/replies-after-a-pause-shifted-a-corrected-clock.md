# Replies after a pause shifted a corrected clock

The long simulation found this once stopping nodes left their notes. A node went by the store's dates, and its process was paused for an hour with requests under way. Its time then moved ahead by minutes for a moment, and its open doubt grew as wide, for all its earlier commits.

- **Cause.** The estimate of the store's time is widened by a twentieth of a pause on each side. A reply that has taken an hour cuts off only one of those sides, so three of them moved the midpoint.
- **Fix.** A reply that spans over 4 s, and fits the present time, cannot move it.
- **Tests.** `TestRepliesFromBeforeAPauseDoNotShiftACorrectedClock`, and `TestSeasons` at seeds 167, 175 and 194.
