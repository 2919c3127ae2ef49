# `EXISTS`, and `IN` or `ANY` with a subquery, were described as `TINYINT(1)`

Drivers that take that type for a boolean returned `true` where an application expected 1.

- **Cause and fix.** A subquery had a type of its own for a condition. It now has that of all the others.
- **Test.** `TestComputedColumnsHaveTheTypesThatDriversExpect`.
