# A slow witness slowed a sound owner

- **Found by** an independent tester.
- **How it showed.** One node was let run for 5 ms in every 45. The owner's cached reads went from 0.9 to 34 ms, though a quick second witness stood by.
- **Cause.** Our own regression. The first peer was always asked, unless it was silent for 50 ms.
- **Fix.** A peer is passed over while another answers in under half its time, less 5 ms.
- **Test.** `TestASlowPeerIsAskedOnlyIfTheQuickOneIsSilent`.
- **Cost.** None measured. With only one peer, each statement still waits for it, for up to 50 ms, and then for the store. That is the price of [a witness](../a-lease-timed-by-a-witness.md).
