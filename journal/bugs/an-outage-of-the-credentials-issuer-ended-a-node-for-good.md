# An outage of the credentials' issuer ended a node for good

- **Found by** an independent tester.
- **How it showed.** A node that started while STS answered 503 exited with 2, after which its unit does not restart it.
- **Cause.** Every failure to open a store was called a wrong command line, on the belief that opening sends nothing. It fetches credentials on S3, and looks for the machine's on GCS.
- **Fix.** The drivers return `objstore.ErrNoCredentials`, which gives status 3. Azure's asks for nothing until its first request.
- **Test.** `TestAnOutageOfTheCredentialsIssuerIsNoWrongCommandLine`, with a mock of STS. The case of GCS was not run.
- **Cost.** Credentials that are simply missing give 3 too, so such a node is restarted every 2 s.
