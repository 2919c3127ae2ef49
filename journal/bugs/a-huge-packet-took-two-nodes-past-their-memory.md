# A huge packet took two nodes past their memory

An independent tester sent one `INSERT` of 250 MiB through a node of `--memory 512MiB`. That node and the owner each reached 837 MiB before the watchdog failed it. Release 0.3.0 did the same.

**Cause.** One packet at a time may overdraw the budget, up to `max_allowed_packet`, whatever the node's size. It is then copied about three times.

**Fix.** A packet of over a quarter of `--memory` gets 1153 as it arrives.

**Test.** `TestAPacketThatTheNodeCannotHoldIsRefusedAsItArrives`.

**Cost.** A node of under 1.25 GiB refuses some packets that `@@max_allowed_packet` allows. An owner that is smaller than the client's node is not protected.
