# Certificates went unchecked

**Commands accepted any certificate** unless they had `--tls-ca`, and so did a move from MySQL. An impostor got the login. Both now take their settings from one type, `certificate.Trust`,
which checks the chain and the name against the machine's authorities by default.

A server that offers no TLS is still accepted without `--tls-ca`, since that is how nodes run by default, and no client can tell such a node from an impostor. So is the certificate that Varve, MySQL or MariaDB makes for itself when it
is given none. That names no host and could never pass, and to refuse it while accepting plain text would only make people turn TLS off. We considered refusing both beyond loopback. That would break every command on
a private network that has no certificates, where the clients' own logins are no better protected. `varve bench --tls`, which releases leave out, still checks nothing.

**SIGHUP replaced a good certificate with an expired one**, and every client that verifies was refused while `/readyz` passed. A reload now keeps a chain that is valid, unless the new one is too. The dates of intermediates count.
A node still starts with a chain that is out of date, and logs an error: refusing would turn an expiry into an outage for the clients that do not verify. `varve_certificate_expiry_timestamp_seconds` and an alert give warning.

The tests are in `cmd/varve/certificate_test.go`.
