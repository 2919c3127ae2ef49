# Salted passwords by default

`IDENTIFIED BY` stored two quick, unsalted hashes, [so that every client could log in in one step](logins.md). The bucket and every backup hold them, and a backup can last for ever. Equal passwords had equal hashes,
and one table of guesses served for all tenants. The default is now MySQL 8.4's: 5,000 rounds of SHA-256, with a salt.

## What it costs

A scramble can be checked only against a quick, unsalted digest. So a node that has only the salted hash must be sent the password once, over TLS or under its RSA key.

| option | the bucket holds | clients with no TLS |
|---|---|---|
| Keep both quick hashes | quick hashes | all work |
| MySQL's hash alone | a salted hash | `mysql` fails too, which it does not against MySQL |
| **MySQL's hash, and a self-signed certificate by default** | a salted hash | Node's mysql2 and MariaDB Connector/J need `allowPublicKeyRetrieval=true`, as against MySQL |
| Also store the digest, sealed under the cluster's secret | nothing quick, without the secret | all work until the secret changes or a backup is recovered, and then fail; a lone node has no secret |
| Remember the digest on the node that sets the password | a salted hash | all work in a trial, and fail at the first restart |
| Switch to a fixed salt, and store a slow hash of that scramble | a salted hash | all work, but an eavesdropper can replay a login |

Only the chosen one was built. The fourth and fifth move a failure from a developer's first login, where the client's error names the option, to the middle of an incident.
We ran the drivers of `test/testdata/apps`, `mysql` 8.4, `mariadb` and the programs of `TestPrograms` against it. Only mysql2, with knex and Sequelize, and Connector/J needed a change.

## Details

- **Nothing changes until the upgrade is finalised.** A node of 0.4.0 can check a salted hash, but offers no certificate by default, so `mysql` would work at some nodes and not at others.
- **Existing hashes stay** until the password is set again. A scramble does not reveal the password, so a login cannot convert one.
- **Root logs in in one step** wherever the node is started with its password, which then survives a restart too.
- **An account with no password stays one of `mysql_native_password`**, which takes either plugin. It has no hash to protect, and sysbench's library may fail to load the other plugin.
- **An account that named `mysql_native_password` keeps it** when its password changes, as in MySQL. Accounts that got that plugin by default do not, so the choice is recorded in the account's attributes.
- **A name with no account** used to be treated as a native account, which would now have told a stranger which names exist. It is now treated as one kind or the other, by a hash of the name and root's ID, and a password for it is hashed all the same.
