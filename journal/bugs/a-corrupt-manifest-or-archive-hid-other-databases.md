# One corrupt manifest or archive hid the sound databases

An independent tester flipped one bit in each kind of object, and found two failures that reached other databases, and named no cure.

| corrupt | it showed as | cause | fix |
|---|---|---|---|
| A tenant's newest manifest | `varve history` listed nothing, even once the tenant was dropped. | One database's error failed the whole list. | That database is listed as corrupt. Asking for it by name gives the object. |
| The system database's last archive | No node started, and `varve recover` from that bucket failed even for an ID. | A recovery always read the names first. | It goes on by the ID, and reports that settings and grants are lost. The node's error names this cure. |

The system database also holds the cluster version. So such a recovery needs a cluster that is at its build's latest version.

Tests: `TestACorruptManifestHidesNoOtherDatabasesHistory` and `TestADatabaseIsRecoveredFromAStoreWhoseSystemDatabaseIsCorrupt`. Neither fix costs anything.

The system database's archives and manifests still have no mirror, so its nodes stay down until an operator acts. `varve upgrade` still stops at a database that it cannot open.
