# Idle databases took a small node past `--memory`

Each open database keeps about 230 KB, which no budget counted. Placement allows a MiB for each, but never refuses a database for want of room. So 1,500 new databases took a node of 256 MiB past its limit until `--idle-after`.

While more are open than placement allows for, the node now looks each second, and closes those that have been idle longest. A database that is in use stays open, since to refuse it would be worse.
We did not charge them to working memory: that would fail sessions, which cannot free it.
