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

## What was done
Mending only the sentences that were misread would have left the same habits everywhere else, so the pages were rewritten throughout. They say what a thing is before they use its name, and the architecture's glossary now has the words that the other pages rely on.
Where the code has one word for two things, as with *base* and *spill*, the glossary gives both senses, since a new word in the documents alone would not lead a reader to the code.

`TestLinksInDocumentsResolve` and `TestPathsInDocumentsExist` now fail if a relative link, a heading that a link names, or a path under `internal/` does not exist. They would have caught none of the stale statements above, whose package names were written without a path.
The rewritten pages have not had a second such reading.
