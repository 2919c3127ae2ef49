# A drain while etcd was down left databases that no node would open

Only the drained node knew that it was draining. The others sent it the closed databases that hash to it, and it sent them back, until the client got
50001.

While etcd is away a node now routes by its own entry as the others last saw it. So it may open a database though it has been drained: drain it again
before stopping it, or let SIGTERM do so.

Test: `TestClosedDatabasesStillOpenAfterADrainThatEtcdMissed`.
