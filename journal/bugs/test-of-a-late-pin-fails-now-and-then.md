# The test of a pin that follows a collection failed now and then

`TestMaintainHeedsAPinThatCameAfterItsManifest` failed up to one run in six under the race detector, depending on the machine's load.

The checkpointer told the garbage collector which manifest it had published by reading the chain's current one, a little after its own update.
A restore's manifest could come in between. That was harmless, since the later manifest had the same checkpoint and one more pin, but the test had then not staged its case.

The checkpointer now hands over the manifest that it created. The test is unchanged. Side by side under the race detector, it failed 3 of 2,100 runs before and none of 2,100 after.
