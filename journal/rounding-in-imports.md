# Rounding in an import of a dump

`varve import` stored `1.235` in a `DECIMAL(6,2)` as `1.24`, and said nothing. MySQL 8.4 stores the same, with note 1265, and `varve_refuse_warnings` passes over notes.

| option | why not, or why |
|---|---|
| Refuse it, as for CSV | A dump is a script that MySQL loads. An import should give what a client would. |
| Compare the values in the client | It would have to parse every value of every row, and evaluate expressions. |
| Keep the notes in the server's job | Survives a lost reply, but adds to a stored format for the sake of a message. |
| **Read `SHOW WARNINGS` after each chunk** | One more exchange for each MiB. The note's row number gives the line. |

A statement keeps 1,024 warnings, so the command names one row for each column, and gives no count. A column whose notes all come after those of its chunk is not named.
Each column is printed as soon as it is known, since a resumed import does not send its chunks again. That one says of how many rows it knows nothing.

We loaded one script into both servers, with excess places in a `DECIMAL`, an `INT`, a `DOUBLE(6,2)` and a `DATETIME`. The stored values were equal. Of those, MySQL gives a note only for the first, and so the others are not reported.
