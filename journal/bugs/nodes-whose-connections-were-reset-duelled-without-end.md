# Nodes whose connections were reset took databases from each other without end

A closed connection followed by a refused dial was taken for proof that a process had ended, which needs no witness. A firewall that resets
connections looks the same, and two nodes behind one made over 60 takeovers a minute.

A node now trusts that sign only if it has not lately taken the same database from the same process. Otherwise it needs witnesses or etcd. The first
takeover stays as quick as it was, so such a firewall still costs each database a needless failover or two, and may again every five minutes.

Test: a scenario in `internal/cluster/failover/testdata/cluster`.
