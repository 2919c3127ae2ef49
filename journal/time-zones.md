# Time zones, and the digits of a TIME

A `TIMESTAMP` was stored as it was given, so two sessions in different zones disagreed about when a thing had happened.
go-mysql-server has no notion of an instant: every date is a `time.Time` that it moves to UTC whenever it converts one.

## Where to convert

- **In expressions**, wrapping each mention of a column. Rejected unbuilt: the planner would no longer see the column, so no
  index would serve, and upserts, cascades and triggers read rows without any expression.
- **In a type of our own.** Rejected unbuilt: go-mysql-server recognises dates by their concrete type.
- **At the storage boundary**, which was chosen. SQL sees only the session's clock readings. Rows, search bounds and constant
  defaults are converted in `storage/timestamp.go`. Plans, replay and forwarding needed nothing, as they already follow a
  session's variables. In UTC the cost is a test of a pointer for each scan or written row. It was not timed.

## What that leaves: clocks that are set back

One reading then stands for two instants. Read and written back, a row would move by an hour, and a `DELETE` by such a key would
find the wrong row. So a reading carries which pass it came from, in its `time.Location`. That survives an `UPDATE` of another column
and a cascade, but not a conversion, as in `INSERT ... SELECT`. A statement that has read such a time and then writes one without its
pass is refused. An equality searches both instants. Merge joins are turned off in such zones, since an index is not in the
order of their readings. An index on an expression of a `TIMESTAMP` would have keys that depend on the writer's zone, so it needs UTC.

`SYSTEM` is UTC on every node. Otherwise an answer would change with a failover. Rows that were written outside UTC before this
change hold local readings, and nothing records in which zone: they are now taken as UTC.

The wrong guess was that go-mysql-server's clock functions were right. `CURDATE` ignores the zone, and the others
look up the offset for the wrong instant, which is an hour out on the day that the clocks change.

## TIME(n)

The planner refuses `TIME(3)`, and its one type has six digits. The digits are now hidden in the syntax tree, and given to the
column after binding as a type of our own, which go-mysql-server does not recognise as a `TIME`. So `mend` compares it, and a
foreign key between different digits is refused. A column made earlier has size 0 in its description,
and goes on keeping six digits.

Comparing the very text with MariaDB's, which the random statements do not, found more: a `TIME` was 0 in all arithmetic,
and a date was 0 beside a number, so `made > 0` was false.
