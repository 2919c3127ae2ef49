# A parser of our own

## The problem
We had kept the library's grammar to save "some thousands of lines" ([the planner](planner.md)). By release 0.2.0, steering it took 2,238.
A statement was lexed, respelled, printed and parsed. On an error one of 14 repairs was tried, and it was parsed again, up to 64 times.
Then a walk by reflection replaced 12 kinds of stand-in. The library's limit on parentheses was lifted with `unsafe` and `go:linkname`.
Stored functions, `MEMBER OF`, `CAST(... AS ... ARRAY)` and `UPDATE ... RETURNING` would each have needed more repairs.

| Option | Why, or why not |
|---|---|
| More repairs | Each guesses an operand's ends from the tokens, and they interfere: see the faults below. |
| Fork the library's grammar | 11,900 lines of yacc, with a tokenizer whose rules are not MySQL's. Not tried. |
| Another library's parser | Other nodes, so a new binder. Not tried. |
| **Recursive descent, to the library's nodes** | The lexer and the grammar of tables were ours already, and the binder needed no change. |

We guessed 3,000 new lines for 2,000. It was 3,755 for 2,110, with the new syntax. So the package grew, but each rule is in one place.

## Three places where the next token does not decide
The parser never backtracks, since KILL cannot stop it.

- **A parenthesis may open a query or an expression.** The tokens come with their parentheses matched, so one look past the inner pair decides: `((SELECT 1) UNION ...` or `((SELECT 1) + ...`.
- **Joins.** In `a JOIN b JOIN c ON x`, a further `ON y` changes the first join's right side. Looking ahead at each join would be quadratic. Joins and conditions are read as a flat list, paired like brackets, and then made a tree.
- **Depth.** `1+1+1+...` is parsed by a loop, yet its tree is deep, and the binder recurses. So the depth of recursion is not enough. The parser also tracks the height of what it has built, which replaces the walk by reflection.

We repeated random runs of tokens 30,000 times inside 4,230 statements. The slowest took 95 ms. Reading the code found two quadratic inputs that this missed, both now bounded:
many signs before a very long number, and unclosed parentheses after `PARTITION BY`.

## Stored SQL is a stored format
Views, routines, checks and defaults are kept as text. So both parsers were built into one program, which compared their trees, the texts that name columns,
the header and body of stored code, and the edits that are made before it is stored. It took equivalent spellings, such as `INTEGER` and `int`, for the same.

| Texts | In all | Same tree | Another tree | Only the old parses | Only the new |
|---|---|---|---|---|---|
| What the SQL packages' tests, the engine tests, the fuzzer and the sample buckets' tests parse in process, and MariaDB's test suite; up to 20 KB each | 333,648 | 295,222 | 126 | 55 | 1,758 |
| 866 keywords, each in 132 places | 114,312 | 64,875 | 153 | 106 | 11,772 |
| Random expressions | 180,026 | 144,222 | 422 | 0 | 14,699 |
| Random joins and parenthesised queries | 154,500 | 56,121 | 0 | 7 | 5,062 |

Both refuse the rest. A model read samples of each class of difference, and of the 70 commonest among 1.4 million mutations of the first row's texts.

Real statements found what we had forgotten: `TRUNCATE`, and `IF EXISTS` for an event. Only generated ones found what the repairs had accepted by accident.
`a JOIN b, c ON x` and `a = b IN (c) + 1` are errors in MySQL, but a stored view may have them, so the grammar has them too. `((SELECT ...)) ORDER BY` had a different tree from `(SELECT ...) ORDER BY`, and still has.

What differs now:

- **Faults of the old parser.** A trigger whose body is `END` made it loop for ever, which first showed as a comparison that never ended. `sql_buffer_result` was dropped wherever it stood, so
  `SET SESSION sql_buffer_result = 1` set a variable named `SESSION`. `UPDATE quick t` updated `t`. Two repairs together made a row of the arguments in `SUBSTR(a FROM b FOR c = d = e)`; every random expression that differs has a `SUBSTR`.
  A select list with `t . from` or `order.a` in it got the wrong texts for its names.
- **What never ran:** `:name`, `NEXT VALUE FOR`, `STD()`. These are syntax errors now.
- **Words and parentheses that a repair deleted wherever they stood,** as in `CREATE VIEW USING BTREE v`, `FROM t HIGH_PRIORITY` and `(SELECT a) INTO @a FROM t`. **Stored code that has these no longer parses.**
  To keep them would be to keep the loop of repairs, and MySQL refuses them all.
- The name of a column of `RETURNING`, or of `CREATE TABLE ... SELECT`, is the text as it is written, as in any query.

`testdata/trees.txt` keeps 1,047 texts on which the two agreed, chosen so that each adds a kind of node, a field or a keyword. `testdata/keywords.txt` has the words that must stay names.

Among mutated statements that all three refuse, the two parsers' messages differed for 20,751. The text after "near" was MySQL 8.4's for 16,988 of the new parser's, and for 2,261 of the old one's.

## A second check, from outside
A model that had not written the parser made 62,845 bodies of procedures from 68 statements. It put each of 43 phrases at each position, deleted each token, and put parentheses around runs of tokens.
Release 0.2.0 parsed 15,706. The new parser refused 10,410 of those, and so did both MySQL 8.4 and MariaDB 10.11. It parsed all 4,810 that either of them did.

Release 0.2.0 then stored the queries and writes that both parse, as views, procedures and triggers, and the new build opened its store. Of 6,631 uses that had worked, 281 changed.
279 have `sql_buffer_result` where it is now a name, as it is in MySQL. The other two are `UPDATE quick w`, where `quick` is too.
Checks, defaults and generated columns are stored as printed from their trees, so the ignored words never reached them.

What we had not checked was the fate of code that no longer parses. Listings passed over it with a warning, which no dump reads, so **a dump lost such a trigger or procedure in silence**.
`SHOW CREATE` could not give the text that the error told the user to make again. Using a view or a procedure gave a bare 1064, as if the user's own statement were wrong.
Now the error names the object, and the text is shown from its tokens, in the spelling that is safe in a dump. Loading that dump fails at that statement.
We considered parsing only the header and passing over the body. But the stray word may be in the header.

## Speed
`BenchmarkParse`, in CPU time with the collector's. The machine was loaded, so all six builds ran at once on one core, and only their ratios count. These are medians of three runs; the worst run was up to 40% slower, for every build alike.

| | Point `SELECT`, µs | Join with `FOR SHARE`, µs | `INSERT` of 16 MB, ms | Its allocation, MB |
|---|---|---|---|---|
| The library, steered | 11.2 | 28.7 | 2,522 | 1,548 |
| Recursive descent | 4.4 | 10.6 | 1,233 | 1,065 |
| with only: room for tokens estimated from the text | 4.1 | 9.7 | 955 | 447 |
| with only: a short literal in one allocation | 4.4 | 10.1 | 1,245 | 1,078 |
| with only: lists gathered on the stack | 4.3 | 10.5 | 1,228 | 1,034 |
| with all three | 3.9 | 9.7 | 938 | 431 |

The point statement makes 20 allocations where it made 95. We expected the literals to matter most in the long one. They gain no time by themselves; growing the slice of tokens was a third of it.

At 18 MB/s this is far from what memory allows: a token takes 32 bytes, and the library's nodes are large. Going further means other nodes, and we stopped, since neither case is on the main job's path.
A statement whose shape is known is only tokenized, and a long `INSERT` of nothing but literals has only its first two rows parsed.

The other direction was missed too. `MEMBER OF`, and `RETURNING` in an `UPDATE` or a `DELETE`, could be stored before `varve upgrade`, though a rollback could not parse them. Both now wait for it.
The gate is a list of nodes, so it misses what leaves no mark in the tree, such as `MATCH c AGAINST` without parentheses. A complete one would need the old grammar.
