# Owning the protocol

Until release 0.3.0, Vitess ran each connection and called Varve back. Every need that it had no hook for became a shim
between it and the socket. In the end about 1,500 of `sql/wire`'s 2,405 lines steered the library or redid its work:

- It was given `SELECT 1` in place of every prepare, a reset in place of `COM_CHANGE_USER`, and a ping in place of `COM_STATISTICS`.
- Its replies were muted or replaced, so that a result could end with an error, and a `CALL` could have several.
- Its sequence number and its read buffer were reached through `reflect` and `unsafe`.
- There were two encoders of rows, and they differed: the time `00:00:00` was one byte from a query, and nine from a cursor.
- Whatever the shim let through was the library's to get wrong. A replica's first command panicked there. A client that
  had not offered local files was asked for one, since the library drops that flag.

## The options

| option | why, or why not |
|---|---|
| Add three more shims | Mends the three symptoms. Holding replies, and a change feed, would each need more. |
| Fork the library's `mysql` package | Varve would maintain a client, a binary log and a cursor that it does not use. |
| Keep it for the login only | The login needed the worst of the shims: TLS was started behind its back, so that it would not allocate 16 MiB for a stranger's header. It has no RSA exchange, and no way to hand a connection over. |
| **Own the login and the loop** | Chosen. The library gives constants, the types of values, and the arithmetic of scrambles. |

## The design

`client.serve` logs in, and then calls `runCommand` and `answer` in turn.

- **One table** has each command's function, and the least and the most bytes of its arguments. Those are checked before a body is read.
- **A function appends its reply, or returns an error.** `answer` is the one place where an error becomes a packet, and where a reply is flushed.
  An error packet may stand wherever a row or an EOF could, so an error in the middle of a result needs no special case.
- **A message of up to 4 KiB is not copied.** It is a slice of the reader's buffer. A larger one first waits for the node's budget.
- **Rows are encoded in place**, behind four bytes that become their header. A row of 16 MiB or more is sent in pieces, and each header overwrites the end of the piece before.
- **The output is borrowed** from a pool for the time of a reply. Keeping 40 KiB for each of 20,000 connections would take 800 MB.
- **A client's file is read as the statement needs it.** The library read it on a second goroutine, a whole packet at a time, which had to be charged to the budget. Now it takes no memory.

To hold the replies of pipelined commands, `answer` can put off its flush while `in.Buffered()` is not zero. A replication command
is a row of the table, whose function may send for as long as it likes.

## What it gained

`BenchmarkPoint` has one client, which allocates nothing, on loopback. These are from three runs of 30,000, in turn, on three cores of a busy machine.

| command | allocations before | after | bytes before | after | µs before | after |
|---|---|---|---|---|---|---|
| ping | 2 | 0 | 8 | 2 | 12.4-13.9 | 13.7-14.7 |
| point `SELECT`, as text | 48 | 32 | 4,629 | 4,208 | 22.7-26.0 | 21.6-27.0 |
| point `SELECT`, prepared | 49 | 30 | 4,558 | 4,142 | 22.1-25.5 | 20.1-24.2 |

The times do not differ by more than the noise. The system calls are the same: by `strace -c`, one write and two reads for each statement, of which
the first finds nothing. `sql/wire` still allocates a query's text, and an execution's arguments. The rest is the session's.

The package went from 2,405 lines to 2,300. We had expected to lose more. But it now also has the handshake, both plugins
and [the RSA exchange](logins.md), which take about 400.

## How it was checked

The tests of the package passed with one change: two of them called the old shim directly. Then the same 66 raw exchanges were sent to the old build, the new one and MySQL 8.4,
with and without `CLIENT_DEPRECATE_EOF`. The builds differed in their errors for bad commands, in the ids of statements, and in three things where the new one agrees with MySQL:

- A binary date or time leaves out all its trailing zeros.
- The library removed the quotes from `'?'` in a prepared statement's column names.
- `COM_FIELD_LIST` of a missing table is an error.

MySQL keeps a connection open after a command that is too short. Varve sends 1835 and closes it: some commands have no reply, so the client could take the error for that of its next.

Two mistakes were found by reading:

- The old shim ended a released session by failing the next read of the socket. So a command that was already in the buffer, behind `COMMIT RELEASE`, still ran.
- The first new encoder grew its output to exactly a row's size. A cursor without a spill directory keeps all its rows in one slice, and would have copied that for each row.
