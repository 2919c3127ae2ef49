# etcd's TLS settings were ignored

- **Found by** an independent tester.
- **How it showed.** With `--etcd-ca` and an `http://` address, a node joined with no warning, and sent etcd's password in clear.
- **Cause.** etcd's client chooses TLS by the scheme of the first address alone. So an `https://` address after a plain one was used in clear too.
- **Fix.** If any setting or address asks for TLS, and any address would do without, the node refuses to start.
- **Test.** `TestEtcdsTLSSettingsAreObeyedOrRefused`.
- **Cost.** Such a node needs its addresses corrected before the upgrade.
