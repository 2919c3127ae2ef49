# Finds that have no test yet

Independent testers and a review found these. All are open.

- A bad value in a join's key can fail a write that does not select its row.
