# One account for both plugins

[The default has since changed](salted-passwords.md). This page still describes accounts of `mysql_native_password`.

MySQL 9's client has `mysql_native_password` only as a plugin file, which some packages leave out. Such a client got 2059 from a new
node, even as a root with no password. The aim was that a new account works with every client, with or without TLS.

## The options

The obvious answer is MySQL's: make `caching_sha2_password` the default. Its stored hash is slow and salted, so it cannot check a scramble.
The first login at each node must send the password itself, inside TLS or under the node's RSA key.

| option | MySQL 9's client | other drivers, without TLS | a node of 0.2.0 |
|---|---|---|---|
| Keep `mysql_native_password` | needs the plugin file | work | works |
| Default to `caching_sha2_password` | needs TLS, or `--get-server-public-key` | Connector/J and Node's mysql2 fetch no key unless told to | needs TLS |
| **Store both quick hashes** | works | work | works |

With the second, a login that works today would fail after a restart or a failover, when the node has forgotten the password. So we chose the third.
A new account is still one of `mysql_native_password`, but it also stores SHA-256 of SHA-256 of its password, which is what MySQL keeps in its cache.
Either plugin's scramble is then checked in one step.

The price is that the stored hashes are quick and unsalted, as they were already. Whoever wants a slow one names `caching_sha2_password`, which now behaves
as in MySQL: TLS or the RSA exchange first, and a scramble after that. The RSA key is made by each process when it is first needed, so a client cannot pin it.

## Where the digest is stored

A node of 0.2.0 may change the password, and knows nothing of the digest. Were that in the account's attributes, the old password would go on working.
The field `Identity` is stored by 0.2.0, is never read by it, and is overwritten whenever it sets a password. So the digest needs no cluster version.
We ran the new build, the old and the new again on one store. An account from the new build worked on the old one. A password that the old one had replaced was refused.

## Which plugin the greeting names

We meant to go on naming `mysql_native_password`, so that nothing would change for today's drivers. But a client whose plugin is not the greeting's may answer with nothing.
The server must then switch plugins to get any scramble, and clients are built for one switch. So it would have to choose by the account, before it had seen
a proof, and a stranger could tell which names have accounts. The greeting now names `caching_sha2_password`, as MySQL 8.4's does. An account that has only the old hash costs one more round trip.

At first, an empty answer under any plugin's name was let in at once, if the account had no password. sysbench then failed in some runs with 1156. Its library, MariaDB's,
seems not to load a plugin on several threads at once. One that lacks the greeting's plugin sends nothing and waits for a switch, and it took the OK for its plugin's data.
`mariadb --default-auth=mysql_native_password` failed in the same way, every time. So such a client is always switched. Our matrix of clients had missed this, since all its accounts had passwords.

## One salt for a connection

Each switch used to have a new salt. With mysqlclient on MariaDB's library, `change_user` to an account with a password then got 1045, on 0.2.0 too, and worked on MySQL 8.4.
The library seems to answer that switch with the salt that it already had. With the greeting's salt for every switch, it gets in.
A scramble can now be replayed, but only on the connection where it was seen, by somebody who can write to that. The matrix of clients had not tried `COM_CHANGE_USER`.

## What a stranger learns

After a wrong scramble, the server switches to `mysql_native_password`, whether the name has a new account, an old one or none. But then a client that lacks the plugin reports
2059 for a mistyped password. So the server switches only if some account in the store needs that. A stranger learns that one does, and not which.
An account of `caching_sha2_password` can be told from the others, as it always could. In `COM_CHANGE_USER`, which has no first scramble, a client that has logged in can also tell an old account.

## What was tried

Ten clients logged in to a new account, an account with only the old hash, and one of `caching_sha2_password`, each with and without TLS. They were PyMySQL, mysqlclient, Node's and Ruby's mysql2,
Connector/J, PHP's mysqli, `mariadb` with and without its plugin files, and `mysql` 8.4 and 9.6 without theirs. All logged in to the new account. These failed, each for a reason of its own:

- 9.6 without its plugin file, to the account that has only the old hash. Setting the password again cures that.
- `mariadb` without its plugin file, to `caching_sha2_password`.
- Node's mysql2, to that account without TLS, as it had not been allowed to fetch the key.
