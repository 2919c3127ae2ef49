# An import gave a dump's rows their AUTO_INCREMENT values out of order

In a large table whose rows left their ids out, 8,230 of 20,000 rows got another row's id.

Chunks arrive on several connections, and drew from the table's counter as they came. Sending them one at a time would not have been enough: an attempt that is cut off
has used up numbers too, so after one lost connection every id of even a small table was shifted.

A session that loads a dump now numbers rows from the highest id that precedes them, in the table or in the import's earlier chunks. A chunk that needs numbers before its turn is refused, and sent again.

Test: `TestGeneratedIDsFollowTheDump`.

Cost: such a table is loaded one chunk at a time. Where one INSERT mixes given and generated ids, InnoDB leaves a gap after it, and an import does not.
