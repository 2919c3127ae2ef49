# Unfinished HTTP requests used up a node's memory

800 requests to `/healthz`, each with nearly 1 MiB of headers and no end, took a node to 1 GiB and failed a tenant's statement. Neither headers nor connections had a limit of Varve's own.

A request may now have 16 KiB of headers, and the port 256 connections. A further one closes the oldest, so that a flood cannot fail a load balancer's probes
by holding every place. The test is `TestUnfinishedRequestsAreBounded`.
