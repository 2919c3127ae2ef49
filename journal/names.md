# Names: which database a name meant

## The problem
`varve restore shop --to T` has to find the database that was `shop` at T. At first only tombstones could say, and
they were dated by the node that was asked to drop. That gave the wrong database in four ways:
- A rename left no record, and `undrop` removed one. After two renames, or an undrop under another name, the
  name's new holder answered for all of the past.
- Commits are stamped by their database's owner, whose clock may be two minutes from the asker's.
- A commit that had checked its name, and then waited for an upload, could be stamped after the drop had returned.
- `AS OF` never asked, and read the past of whichever database had the name now.

## Options
- **Refuse everything within two minutes of a change.** Right, apart from the late commit, but it refuses the most
  wanted restore of all: to just before the mistake. Not built.
- **Force an order**: raise the new holder's commit times above the old one's. The name would then have to stand
  for nothing until every node had heard, up to half a minute, and one bad clock would spoil two databases. Not built.
- **Ask the two logs.** Chosen. Before a name passes, the new holder makes an empty commit: all that follow are later.
  Once every node has heard, the old holder's open transactions are made to restart, which has them check their name
  again, and its last commit time is read. No two clocks are compared. If those times overlap, the overlap is refused.

A first holder and a drop pay nothing. A name that has had another holder pays a commit in the new one, and within five
minutes of its loss also one in the old, and a wait for every node to hear. If that is cut short the five minutes stand.

`AS OF` refuses rather than follow the name. Grants belong to names, so following it would show a tenant the rows of
whoever had that name before.
