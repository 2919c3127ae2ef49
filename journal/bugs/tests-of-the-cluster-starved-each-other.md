# The tests of the cluster starved each other under the race detector

On a busy machine of 32 cores, up to three tests of `internal/cluster` failed in a run of `make race`, each time because a node had lost its lease in etcd or missed its heartbeats.

The package ran as many tests at once as there are cores, each with etcd and three nodes, all in one process. A node that starts in 0.13 s by itself then took over 6 s.

At most six now run at once. No test's faults, limits or assertions have changed. The package takes longer on a large machine, and as long as before on a small one.
