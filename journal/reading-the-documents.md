# Reading the documents without the code

## The problem
The documents were terse, and had been written by those who had just written the code. Such a writer cannot easily see what a page leaves out.
So each page was read once, in a newcomer's order, by a reader who knew MySQL and S3 and had seen neither the code nor this journal. The reader noted every guess, and then checked the guesses
against the code. A wrong guess counted as a fault of the page.

## The README, the design and the tests
These pages were the README, CONTRIBUTING, the model's README, and in `docs/` the architecture, the commit path, the shared log, formats, queries, testing, the simulated store, long jobs and corruption.

The main claims of every page came through. What failed was the detail.

| the page said | the reader | the truth | why |
|---|---|---|---|
| `make race` runs "all three" | took them for `test`, `clients` and `fuzz` | They are `test`, `clients` and `enginetest`. | Rows had been added to the table, between the phrase and what it pointed to. "The next two" had gone wrong in the same way. |
| "One writer" | could not tell whether that is for a cluster or for a database | It is one for each database. | The noun was left out. |
| 182 to 223 ms "with that setting" | had to guess which setting | It is pipelining. | The sentence before had named it only as a verb. |
| a model has "50" slots | had to guess | The first node has 5, and the second has none. | The column looked like numbers, and there was no example. |
| "add a bucket" | guessed at a test fixture | That is right. | Everywhere else a bucket is the user's. |
| `believed` is the time "that a collector was sure had come" | did not understand it | It limits the harm of a clock that jumps ahead. | The field was described, and its purpose was not. |
| the copy "discards its share" of a job | did not understand it | It discards the unfinished work that it inherited. | "Share" was a private word. |

Three habits caused most of the guessing.

- **A word was used before it was explained, or never explained.** The architecture put *lease* in bold and did not say what it is. *Group*, *merge*, *cut*, *land*, *seed* and *story* were used as if known.
- **A word had several senses.** In the formats, *mark*, *carry*, *part*, *root* and *base* each had two or more. A *copy* was a database, an index and a mirror on one page. A *slot* was also an element of the executor's array.
- **Table cells were fragments**, which a reader could complete only by knowing the answer.

Some statements had simply stopped being true. `testing.md` had four packages under their old names, and `queries.md` had one. `testing.md` also said that `.ci/run` runs everything but one target, when it leaves out three, and that the fuzzer leaves out
triggers, foreign keys, JSON, YEAR and BIT, all of which it now generates.

## The pages for developers and operators
These pages were the changelog, and in `docs/` the first cluster, sessions, errors, hot rows, history, the cluster, operations, upgrading, stores, importing, slow queries, security, the differences from MySQL, and the prose of
the functions. They were read with the questions of an application developer and of an operator in mind. The guesses were checked against the code and against a running `varve dev`.

Here too the main claims came through, and the conditions and exceptions did not.

| the page said | the reader | the truth | why |
|---|---|---|---|
| `LOCK TABLES` holds off others "for at most their `lock_wait_timeout`" | wondered whether the lock is released then | The waiting session gets error 1205. | The sentence gave the wait, and not how it ends. |
| "When four more are waiting, the first of them with pipelining on, the oldest may be evicted" | took "the oldest" for a waiter | It is the leader at the head of the chain. | Three groups of transactions, and no nouns. |
| "One waiter is enough after a second... Until then the lock is kept if..." | had to guess what the exceptions were exceptions to | They are exceptions to the rule of four waiters, five sentences earlier. | A rule with two cases was written as one paragraph. |
| "two or more that weigh 4" | could not tell whether each death weighs 4 | It is their total. | The word "total" was missing, just below a table in which one death does weigh 4. |
| "so the cluster limits the corruption" | thought that a fatal statement corrupts data | No data is harmed. | The sentence had said "damage", in its everyday sense, and was caught when that term was renamed everywhere. |
| "Those are a fourteenth and a half of the retention" | could not parse it | They are two intervals, 1/14 and 1/2. | A pronoun, and fractions in words. |
| "images" are never copied | wondered whether they are page images | They are values of over 64 KiB. | One thing had three names: image, blob and large value. |
| a failover waits out "the 2 s lease", or a "3 s lease in etcd" | had to work out that these are unrelated | One lets an owner read, and the other is a node's registration. | One word for two things, in one table. So too *log*, for the write-ahead log and a node's messages, and *standby*. |
| *(finalised)*, in the changelog | could take it for "finished" | It means "off until `varve upgrade`". | The label suggested the opposite of its meaning. |
| "Tables that keep answers" | could not guess | They have stored generated columns, or indexes on expressions. | A private phrase, as a heading. |

Trying the pages on the running program found statements that were untrue, or advice that could not be followed.

- The first cluster uses `varve etcd`, which release archives no longer have.
- The advice for an account that keeps killing nodes was to lock it, but `ACCOUNT LOCK` is refused. In `ALTER USER` it is a syntax error, and so is `REQUIRE SSL`, where the page promised that every clause is obeyed or gets 1235.
- The differences from MySQL said to retry after any SQLSTATE that begins with `40`. That includes 50002, after which a retry may commit twice.
- `AS OF` was said to need a cast around an expression, and a foreign key to an index's implicit primary key columns was said to be refused. Both work.
- "Every `CALL varve...`" was said to need `SUPER`, but a tenant may cancel its own jobs.
- A database was said to have 47 time series, and has 53. The widest gap between checkpoints was given as 12 hours, which holds only for the default retention period.

`performance.md` was read last, and so not quite cold. It used *the number*, *in turn*, *the others*, *rate held*, *share of linear* and *sound* without explaining them, and its *rows* were sometimes a database's and sometimes its own tables'. It also said that
everything below one heading was measured on release 0.1.0, after newer figures had been added there.

The changelog had the changed defaults scattered among some fifty other entries, several of them under "Added", including one that can cost $1,300 a month. They are now in one table near the top, each with the way back.

## What was done
Mending only the sentences that were misread would have left the same habits everywhere else, so the pages were rewritten throughout. They say what a thing is before they use its name, and the architecture's glossary now has the words that the other pages rely on.
Where the code has one word for two things, as with *base* and *spill*, the glossary gives both senses, since a new word in the documents alone would not lead a reader to the code.

`TestLinksInDocumentsResolve` and `TestPathsInDocumentsExist` now fail if a relative link, a heading that a link names, or a path under `internal/` does not exist. They would have caught none of the stale statements above, whose package names were written without a path.

### A second reading
The README, the architecture, the commit path and the shared log were then read by another reader, again before the code. Nothing in the README was misread. In the other three, the words were now clear, and what was left were missing steps and rules stated too broadly.

| the page said | the reader | the truth |
|---|---|---|
| A transaction reads from a snapshot, new snapshots include only durable commits, and locks are released before durability. | could not see how the next transaction on a hot row ever passes validation | A snapshot moves forward while what was read is unchanged, and a transaction that may write can move to commits that are not yet durable. None of the three pages said so. |
| "No name is used twice", and only the database that wrote an object deletes it | found both contradicted by the shared log's page | A late request can fill a deleted slot again, and any node may delete the segments of a shared log. |
| A branch starts "from the source's newest manifest, that is, from its present state" | wondered whether it lacks the last ten seconds | The source archives its log first. |
| After a conflict the client gets an error "only if" a result differs | believed it | Some transactions cannot be replayed, and the number of replays is bounded. |
| A segment's base is the slot "whose records it follows on from" | did not understand it | It is the highest slot that was won when the segment was sent. |

Those passages were mended. The page of the shared log's model, whose cells were still fragments such as "nor does a collector", was rewritten from the model. The other rewritten pages have not had a second reading.
