# A proxy's empty 404 was believed

On S3 an empty 404, and on GCS any 404 that was not a web page, counted as "no such object". An ingress with no route sends such replies for as long as it is broken,
which may be longer than Varve waits out a cached 404. **Found by** a review; the loss was inferred, not shown.

- **Cause.** The filter for [a proxy's pages](a-proxys-page-counted-as-the-stores-answer.md) refused what could not be the store's, instead of requiring a sign that it was.
- **Fix.** A 404 now needs one: on S3 a request id or a `NoSuch` code, on GCS the API's error document or its words for a missing object. Azure already needed a request id.
  So does an empty reply to S3's delete. Anything else is an unknown outcome, and is retried as an outage.
- **Tests.** TestAProxysOwnPageSaysNothing, in `objstore/s3` and `objstore/stores`.
- **Left.** GCS's emulator says only "Not Found", which is believed if `STORAGE_EMULATOR_HOST` is set. GCS's own words are from memory, since no real cloud has been used.
  An old MinIO that ignores the condition without a read quorum sends replies like a sound one's, so no client can tell.
