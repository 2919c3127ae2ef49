# Queries that each returned several images failed with 3170, though each fitted in memory

Sixteen clients of a node of 256 MiB each read five images of 1 to 7 MiB. More than half of the queries failed, and only about one finished each second.

A statement gave its working memory back only when it ended. So it kept the room of an image that it had already sent while it waited for the room of a larger one.
Once such statements had filled working memory, they all waited for each other until one was evicted.

A statement that has sent rows now gives back what it no longer uses before it waits. One that finds room at once behaves as before.
The room of a value that a function has computed is still kept until the statement ends, since nothing says when that value is dropped.

Test: `TestReadersOfSeveralImagesTakeTurns`.
