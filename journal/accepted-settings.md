# Settings and clauses that were accepted and ignored

## The problem

A setting is to be honoured or refused. The table of variables had been classified from memory, and some of it dated from when the SQL library planned queries.
So 544 statements were sent to MySQL 8.4.2 and to Varve, and the answers compared. They try table, column, index and database options, statement modifiers, transaction options,
`LOAD DATA`, `SHOW`, `SET_VAR`, modes, and those variables that could change an answer. The other variables were judged by reading, and every value in `SHOW VARIABLES` was compared.

The table now has 45 variables that are honoured, 121 that are harmless and 110 that are refused. Only one clause was ignored to any effect, `PARTITION BY`, which warns. The faults were in variables.

## Decisions

| found | decision |
|---|---|
| `@@sql_mode` kept `TRADITIONAL` and `ANSI` as one word. A client that removed the word had a lenient mode, and one that looked for `STRICT_TRANS_TABLES` did not find it. | They are spelled out on assignment. Three tests for the combinations went. |
| `NO_ENGINE_SUBSTITUTION` failed a division by zero, and every mode warned of one. | Only `ERROR_FOR_DIVISION_BY_ZERO` does either. See below. |
| A procedure's `SET sql_select_limit` cut its caller's later results. | It ends with the routine. |
| `tx_read_only` and `tx_isolation` were variables of their own, so one name could not undo the other, or report it. | `SET` assigns both names. |
| `max_sp_recursion_depth` showed 0, and allowed 64. | Obeyed. Its default is 64, since MySQL's 0 would stop procedures that work. The table's fourth treatment, "raisable", went. |
| `updatable_views_with_limit`, `pseudo_thread_id`, `default_storage_engine = BLACKHOLE` | Refused. Each changes an answer in MySQL, and applications do not set them. |
| Four "honoured" variables that nothing reads, such as `lock_warnings` | Harmless. |
| 13 variables reported what is false: a password policy, TLS 1.0, an event scheduler, protocol 0. | They report the truth. |
| After `SET GLOBAL sql_select_limit = 0`, an import's check of foreign keys found no bad row, and it succeeded. | `import` and `upgrade` set what they rely on. Other commands must not: a suspended root can run only a `CALL`. |
| The default lacks `NO_ZERO_DATE`. | Kept. It is reported truthfully, and nothing is changed in silence. Adding it would refuse writes and column defaults that work, and a node of 0.2.0 does not send a default mode, so they would depend on the owner's build. |
| A row outside every `PARTITION BY RANGE` is stored; `CAST AS REAL` ignores `REAL_AS_FLOAT`; `SET @@transaction_read_only` lasts for the session; `max_error_count`, `interactive_timeout` | Left, and in the manual. Nothing is lost, and dumps need the first. |

## Division by zero

The old default lacked the mode, and has been copied. Each copy needs to keep its meaning:

| copy | how |
|---|---|
| A trigger or a procedure | New ones are stored with `exactMode`. One without it gains the name when it is read, so new dumps have it too. |
| A session forwarded by 0.2.0 | At first the same, but the promise checker saw `@@sql_mode` change under its clients. Now the text stays, and only the mode in force has the name. |
| A `SET` that ran on an owner of 0.2.0 | Taken as it is. That owner is sent even the default, so a mode made from `@@sql_mode` has the name already. Only its own default is respelled, since `SET sql_mode = DEFAULT` gives that. To guess from a mode's other names whether it came from the default would have stored NULL for some. |
| An unfinished `ALTER TABLE` | Its digest includes the mode. I had missed this, and the test of old buckets caught it. The default is digested in its old spelling. |
| A dump made by 0.2.0 | It cannot be told from a chosen mode. Its routines store NULL, and did so in MySQL 8.4 when we loaded the same dump there. A new dump, or the old one with the mode added, gave 1365 in both. The manual gives those steps. |

The last row had been the reason to keep the special case. But `STRICT_TRANS_TABLES,NO_ENGINE_SUBSTITUTION` is a mode that many applications choose, and their writes were refused for good.

## Stored globals on a real cluster

Sixteen hostile values, such as `autocommit = 0`, `wait_timeout = 1` and `character_set_results = utf16`, were each set on three nodes, tried against `status`, `history`, `upgrade`, `import` and `branch`,
and removed through another node. All could be removed. Only `sql_select_limit` misled a tool.

After each of 107 `SET GLOBAL`s, every running node had the value. Each node in turn was paused, and two were killed and restarted, and none showed an old value on its return. The value outlasted a restart of the whole cluster.
With a node paused or dead the statement takes 33 to 36 s, since it waits for that node's copy of the system database to expire.

The idle spare went back among the known issues. Moving it to the manual had taken an exception in promise 59, and no promise may be weakened.
