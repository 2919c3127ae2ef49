# GCS and Azure

## The problem
Varve ran only on S3's API. GCS has such an API, but documents `If-None-Match` only for reads, and Azure has none. Everything here ran on loopback,
against emulators and mocks. **No real cloud was used.** The replies of the mocks follow the makers' documents and libraries, and in part our memory of them.

## Which library
Each row is a small program that already has etcd's client, and so gRPC. The time is that of its packages' initialisers, in one run on a busy machine.

| for GCS | adds | packages with initialisers | their time |
|---|---|---|---|
| nothing | | 167 | 3.2 ms |
| `google.golang.org/api/storage/v1` | 6.2 MB | 211 | 4.5 ms |
| `cloud.google.com/go/storage` | 31.3 MB | 362 | 13.0 ms |

The smaller was chosen. Google calls it complete and deprecated, and recommends the larger, but the larger sends its JSON requests through it. What the larger adds
is retries, a writer with a goroutine and a buffer, gRPC's xDS and exporters of metrics. A `Bucket` must make one request for each call: a library that retried
a create that had landed would report a loss for a win, and the probe would count that as a race with no winner. Azure's library needs `MaxRetries: -1`, since 0 means three.
`gocloud.dev` was not tried: it wraps the larger library.

With both drivers a release grows from 112.5 to 123.4 MB. `varve --version` takes 39.9 ms of CPU against 36.7, and 3.4 MiB more memory (medians of 40, alternately, on a busy machine).

## What the drivers share
The S3 driver had four layers around its HTTP client: spreading connections, reporting progress, refusing a proxy's replies, and reporting dates. They moved to `objstore/remote`.
Reading the libraries showed three ways in which they assumed S3:

- Progress was watched only if a request had a `Content-Length`. Google's library streams, so a narrow link would have timed every upload out.
- A 202 counted as a proxy's reply. It is Azure's answer to every delete.
- An `http.Client` repeats the URL in its errors, and an Azure URL may hold a signature. Requests now go straight to the transport.

GCS's 412 has a second meaning, a broken policy of the organisation. Taken for a lost race, it would have been reported 30 s later as a missing object.

## No endpoint in the URL
A URL comes from whoever calls `varve.backup`. An S3 signature covers the host, so one that is sent elsewhere is of no use. A bearer token is not tied to a host,
and nor is Azure's signature. A list of the makers' domains would have needed upkeep. So only the environment can name an endpoint.

## Deletes
Google's library has no batch. Azure's has one of 256, which would have been a second mechanism. Both drivers send single deletes, 32 at a time.
To stop at the first failure would get through about 60 names a try when 3% are throttled. Never to stop would send a thousand requests to a store that is asking for fewer.
So each of the 32 stops at its own first failure. These two figures are estimates.

## One write a second to a name
No emulator has this limit of GCS. Under its harshest reading, in which a loser uses up the second too, a node's probes took 8.7 s of virtual time, against 0.4 s.
The log's next creates were not slowed. But doctor ran five rounds in turn, and ran out of its 20 s. They now run side by side.

## Imports
An import took only local files, on S3 too. It now reads an object in ranges of 16 MiB, one ahead. A resumed import skips chunks by number, so it must never mix two versions of a file.
A `Bucket` has no conditional read, since Varve never overwrites. So the object is listed again after each range, as a file is examined again after each read.
A store with stale listings can hide a change, and so can one of the same size within a listing's resolution, which is a second on Azure.

## The fourth server
SeaweedFS 4.18 was tried first. Started alone, it had not finished the suite's 20 races of 16 creates after 134 s. MinIO does the whole suite in 2 s.

The suite then failed on MinIO twice in 20 runs, with a reset connection. MinIO hangs up after every 412 without saying so, and 3 of 100 requests that followed one at once were reset.
The client would have retried, but the next request may be the log's. The S3 driver now drops a connection that has had a 412, and 1,500 such requests in a row were answered.
That costs a handshake for each lost create, which only probes, seals, retries and hedges have.
