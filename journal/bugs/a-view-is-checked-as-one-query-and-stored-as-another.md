# A view or a trigger was checked as one query and stored as another

`WITH mine AS ROW (SELECT ssn x FROM people) SELECT x FROM d.mine` was checked as a read of the table `mine`. Then `d.` was dropped from the text,
so the stored query read the common table expression, and with it a table on which its maker had no privilege.

The names of common table expressions were found by a pattern of tokens, which did not know the noise words that the parser's repairs let through.
They now come from the tree. The privileges are also checked on the final text, after every edit, so that no other edit can do the same.

Test: `sql/wire` definers.txt, "a common table expression does not take the place of the table that was checked".
