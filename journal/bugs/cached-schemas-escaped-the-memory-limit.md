# Cached triggers and schemas escaped the memory limit

A review found this in the documents. Each open database keeps up to 4 MiB of triggers, and as much of its tables' descriptions, both stored and decoded. Nothing bounded the sum, so a neighbour's statement paid for it.

A node that is running out of memory now drops all these, and the plans that refer to them, before it fails a statement on a guess. It reads them again when they are needed. To keep them only weakly would have had large schemas parsed again after every collection.

Test: `TestAShortageFreesTheTextOfTriggers`.
