# MySQL asks an expression for a number, where Varve converted its value

## The problem
An expression in Varve has one type, and yields one value, which its reader converts. In MySQL the reader asks the expression for an integer, a decimal or text, and two kinds of expression answer each in its own way.
[A promise check](promise-runs.md#two-older-wrong-answers) had left 364 differences with user variables untraced, and `IF(c, a_time, 0)` half fixed. Its statements were not kept, so we made three new sweeps against MySQL 8.4.

| sweep | statements | another value, before | after |
|---|---|---|---|
| 28 values of a variable, in 161 statements | 4,508 | 104 | 77 |
| 34 readers of a variable that the statement also assigns, by 4 first values and 3 columns | 408 | 64, after the first sweep's fixes | 2 |
| 28 readers of an `IF`, by 32 pairs of types | 896 | 318 | 36, and 104 refusals |

The first sweep made it all look harmless. The common bugs showed only in the second: after `SET @max = 0`, `@max := GREATEST(@max, price)` gave 2 for 1.5, and `@previous = price` compared a rounded number.
Arithmetic alone had been fixed for that. Also, `@list := CONCAT(@list, ',', id)` lost all but its first number.

## The fix

| way | against it |
|---|---|
| A method for each wanted type on every node, as in MySQL | Every function several times over, for two kinds of node. |
| Bind again, with the variable in the widest type that is assigned to it | `SELECT @v` would show 1.5 where MySQL shows 2. It is used only to give a decimal more places. |
| **`asNumber` passes the wanted type down while binding** | Chosen. `coerce`, comparisons, bit operators and functions' operands call it. It costs nothing for each row. |

A derived table's column has only the value. A hidden second column could carry the number, but `ROLLUP`, outer references and grouping would each have to keep the two in step. So that reading is refused.

`LOCATE` and `INSTR` were wrong with or without variables: they take the collation of the searched string alone, even beside `BINARY` or `COLLATE`.

## What still differs

| of the 77 | kind | why it stays |
|---|---|---|
| 22 | A `TIME` beside text, and a `YEAR` beside two digits | MySQL treats a variable unlike a literal. The manual had these. |
| 21 | `CHARSET`, `COERCIBILITY`, and the number of a blob's type in a document | They describe a type. |
| 12 | Zeros after a time's fraction | Equal values. |
| 8 | Numbers of 2^63 or more | MySQL clamps them, or takes them for -1. |
| 7 | 0 or 0.125 read as a date | One gives the zero date, and the other NULL. For 0 that is the default `sql_mode`. |
| 4 | `n = @v` for 0.125, and `d = @v` for `'1.5x'` | MySQL is wrong with an index, and agrees without. |
| 2 | A variable that is set to NULL, and then assigned | MySQL rounds it, by a type that it had earlier. |
| 1 | `? + 1` for `'1.5x'` | MySQL gives 2, though 2.5 for `'1.5'`. |

In the second sweep's two, MySQL drops a fraction that Varve keeps or rounds. Of the third's 36, 24 are a subquery with no `FROM`, which MySQL unwraps: with a `FROM` it agrees.
The other 12 store a chosen date or time in a `DOUBLE` by `INSERT IGNORE`, where MySQL keeps only its year or its hour.
