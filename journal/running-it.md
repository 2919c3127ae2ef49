# Changing the secret, and Kubernetes

## Changing the cluster's secret
Every node derives one key from the secret, and accepts only that key. So a leaked secret could be changed only by stopping every node.

| option | outcome |
|---|---|
| Read the secret from a file on SIGHUP | No restarts. But connections that were made with the old key stay open, and those are what a change is meant to end. Not built. |
| Choose the certificate by what the peer accepts | Two rounds of restarts, not three. Both ends must negotiate before either has seen the other's certificate. Not built. |
| Accept a second secret | Chosen. Three rounds, and the handshake of release 0.2.0. |

The first plan was only to accept either key. Reading the join showed the flaw. A node that skips the first round accepts its peers, and they refuse it. In TLS 1.3
the caller's handshake has ended by then, so it sees only a broken connection, takes every member for dead, and joins. So a certificate now names the second key,
and both ends test both directions. The node then exits with "different cluster secret".

## Kubernetes
No cluster was available. What was checked:

| check | where |
|---|---|
| Every field is one that `k8s.io/api` knows; selectors, ports and sizes agree | `make conformance`. The program does not link those types. |
| Two processes with the pods' variables pass the probes, join, drain by the hook and stop | The same. |
| kube-apiserver 1.34.3 accepts the file, strictly, with no warning from the `restricted` policy | Once, on loopback, with `varve etcd`. |

Nothing has scheduled a pod, mounted its volume or run the image. Three choices came from reading the code:

- The image's `--http :8306` is advertised under the host's name, which other pods cannot resolve. A node asks there before it takes over. So both private ports are bound to the pod's IP. The price is that `kubectl port-forward` does not reach the status page.
- A Service called `varve` would define `VARVE_PORT`, and every `VARVE_*` variable is a flag. So service links are off.
- A pod could ask the API for its machine's zone, but that takes a role and a second image. It reads the label that Kubernetes copies from 1.35 on.

## Not built
**A limit on a database's bytes.** The plan was to refuse new rows while `DATA_BYTES` is over a limit, and to allow deletes. One run, on tables of 65,536 rows and 34.2 MB, showed that a tenant could not always get back under it:

| deleted | MB, 95 s later |
|---|---|
| the first 20,000 rows | 23.8 |
| every second row | 20.0 |
| every tenth row | 34.3 |

Sparse deletions wait in delta pages for [the weekly pass](delta-pages.md#draining). A limit must be able to start that pass, which takes days on terabytes, or else count waiting deletions.

**An hourly record of usage.** Sizes are samples above 8,000 objects, and counts of requests die with their node. Neither is yet fit for a bill.

**A KMS key for each database.** A shared log's segments hold many databases' commits, and a copy reads its source's objects. Disabling one key would neither erase that database alone nor spare the others.
