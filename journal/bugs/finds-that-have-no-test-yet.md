# Finds that have no test yet

Independent testers and a review found these. All are open.

