# A proxy's own page counted as the store's answer

Only the replies to PUTs were checked, and only for an `ETag`, which a web server gives its static pages too. The S3 library took any other 200 for an empty listing or a finished delete.
A page in answer to a GET looked like a corrupt object, and a proxy's 404 like a missing one.

One filter under the library now looks at every success and every 404, and turns a reply that cannot be the store's into an unknown outcome.
The test is `objstore/s3` TestAProxysOwnPageSaysNothing.

The cost is that a GET's reply needs an `ETag` or a request id. [Empty replies](a-proxys-empty-404-was-believed.md) came later.
