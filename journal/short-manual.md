# A short manual

## The problem

At `0a20bc70` the README had 5,065 words, the changelog 15,051 and `docs/` 95,561. Four fifths of the README was a list of 62 bugs, and it never said how to install the program.
A reviewer who tried it as a newcomer found that a release's README began with `make dev`, which a release lacked, and that 71 of its links were dead in the archive.

Reading every page showed three causes.

1. **Each fix appended a sentence**, and none removed one. `sessions.md` explained which of six kinds of statement left a lost transaction pending, because the code had such a list.
2. **Results were kept beside the promises.** `promise-list.md` had 15,499 words, of which the sixty promises were about 800. `performance.md` had the same table five times, once for each round of fixes.
3. **Users and contributors shared one folder.** The simulations' tables of failures, the flags of the simulated store and the shared log's protocol were about 9,000 words that no user needs.

## Options

| option | why not, or why |
|---|---|
| Merge the 26 pages into 16, with new names, as the review proposed | Code, scripts and error messages name a page 99 times, and users of 0.2.0 have those messages. The words saved come from cutting, not from merging. |
| Delete the old runs and the list of fixes | The bad runs are the evidence, and the list has steps that somebody on 0.1.0 still needs. |
| **Keep the names; rewrite each page; move history here, and the test tools' pages beside their code** | Chosen. |

What moved, unchanged: [the results for each promise](promises-in-0.2.0.md), [the measurements](measurements-to-0.2.0.md) and [the full changelog of 0.2.0](release-0.2.0.md).
The pages on `simstore`, `verify`, the simulations, planted bugs, the fuzzer and the shared log's protocol became a `README.md` in each package. So about 9,000 of the words that left `docs/` were moved and not cut.

The rewrite kept limits, defaults and what to do. It dropped what concerned only a cluster that still runs 0.1.0, and the finest corners of heuristics, such as the order of a suspension's evidence. Those are in the code's comments and in these pages.

Promise 60 is the only one whose meaning changed. It said that a `CALL` is atomic. That was given up under autocommit in 0.2.0, and undoing a whole `CALL` in a transaction loses rows that MySQL keeps. It now promises what MySQL does.

## The archive

| option | |
|---|---|
| A second README for releases | Two first screens to keep true, and the pages under `docs/` would still link to tests and to the journal. |
| Rewrite links to a web address at build time | The project has no published address. |
| **Put the source in the archive** | Chosen. Every link resolves and `make dev` works. The source is small beside the program. |

`make release` now unpacks the archive, checks its links, and types the README's first commands with it, and again with `go install`.

## A wrong guess

I cut the tables of metrics to seven rows, since `/metrics` has help texts. A test failed: it requires the guide to name every metric, so that one can search the manual for a name seen in a dashboard. The names are back, without the sentences.
