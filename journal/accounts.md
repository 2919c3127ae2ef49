# Logins, accounts and settings

## Slowing a guesser without helping it

With 32 connections, a client made 14,648 guesses at root's password in 10 s, and the node logged nothing.

| option | why not |
|---|---|
| Lock the account after some failures | Anybody could lock root out. |
| Block the address | Behind a load balancer, every client has the same one. |
| Delay only the refusal | A guesser takes 10 ms of silence for a no, and hangs up. |
| A queue that admits ten tries a second | It bounds guesses, but a flood fills the queue, and that is a lock-out again. |
| **Delay every try under that name from that address, by up to 1 s** | Chosen. |

The same client now makes 326 guesses, which leave 20 lines in the log. Meanwhile root logged in from the same address in
1.004 s, and another account in 0.004 s. The rate still grows with the guesser's connections. When the guesser and root
share an address, nothing can bound the one without being able to refuse the other.

Reading the library's code for this showed something worse. `caching_sha2_password` writes the password into a buffer
once for each of its bytes, so the 64 KiB that a stranger may send would take 4 GiB. Passwords are now limited to 256 bytes, as in MySQL.

## What every node loads

A limit for each account would let a tenant with `GRANT OPTION` use up a neighbour's, by granting it rubbish. One limit
for the whole would let it block root. So grants are limited for each database, which is what the tenant controls, and
the last quarter of the whole is kept for administrators. A change that adds nothing is never refused, so a store that is
already over a limit can be cleaned up.

Going through each clause found three statements that said OK and did something else:
`REVOKE ALL, GRANT OPTION`, a `REVOKE` under a wider grant, and any statement that named a host which
the user did not have.

We refuse `MAX_USER_CONNECTIONS` and its kin instead of building them. They would have to be counted across nodes to mean
what they say, and stored in a format that 0.1.0 would drop.

## Variables

There was a list of 14 variables to refuse, and whatever nobody had thought of was accepted. Now it is the other way
round (`sql/setting/table.go`). Two could not simply be refused:

- Dumps set `character_set_client` to `latin1` around each trigger that such a client made. So the variable is accepted, and
  a statement that it would change, one that is not all ASCII, is refused.
- Applications raise `cte_max_recursion_depth`, which is harmless to ignore. Only lowering it is refused.

`max_join_size` is refused although `mysql --safe-updates` sets it. A guard that silently does nothing is the thing to avoid.

## Running the statements ourselves

Statements on accounts were the last to go through go-mysql-server's binder and executor. Three corrections had grown around them: one
for the account that a name means, one for the level at which a privilege is checked, and one for a `REVOKE` that would do nothing.

- **Make the library's plan nodes by hand**, and keep its executor. That is the least code, but all three corrections stay.
- **Edit its grant tables directly.** Chosen, for about 300 more lines. The stored form is the same.

Reading the library's version found three faults that no test had: a `REVOKE` of a database's last privilege dropped the grants on its
tables, `GRANT OPTION` was enough to grant `EXECUTE`, and `DROP ROLE` dropped any account. Our first draft checked privileges on the
scratch copy, which would have let anybody make a node load 16 MiB of accounts with each statement. They are checked first.

## Active roles

Every granted role was active, and `SET DEFAULT ROLE` was refused. So an account could not hold an administrator's role in reserve, and MySQL's usual three statements for a role did not load.

`SET ROLE` is parsed as an assignment to a session variable. Forwarding, moves and replays already carry those, so none of them changed. The value only selects among the roles that are
granted at each moment, so it needs no check when it arrives from another node, and cannot outlast a `REVOKE`. A routine may not assign it, or a tenant's procedure could wake its caller's roles.

In MySQL a new account has no default roles. Here it has all its roles until some are set. The other choice would stop every script written for release 0.2.0, which could not set any.
A script for MySQL that uses a role sets it as a default or chooses it, and then gets MySQL's behaviour. One that grants a role and does neither gets more than it would there.

A change of default roles reaches open sessions, as a grant does. In MySQL it waits for their next login. Both statements need `varve upgrade`, since a node of 0.2.0 would keep every role active.

## A lock, and a second password

Both follow MySQL 8.4's answers. Error 3118 comes only after a right password. A locked account with no password, as a role is, gives 1045, so that a stranger cannot find roles by name.

The second password is in the account's attributes, so backups keep it with no new format. A login that fails on the first tries a copy of the account
that has the second in its place, and so each plugin's check is written once.

A login used to be refused if its account's hash changed between the proof and the reply. That would fail logins at the very moment of
`RETAIN CURRENT PASSWORD`, whose purpose is that none fail. Now the hash that was proved need only still be one of the two.

Release 0.2.0 refuses all these statements, so none is ignored there. But it would refuse a second password, so both wait for the cluster's version.
