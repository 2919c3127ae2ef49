# A quick restore of etcd from an older copy froze every node's view

The leases were in the older copy, so the sessions went on, and each watch waited for a revision that etcd had yet to reach.

A keep-alive whose revision is below the copy's now prompts a linearizable read, and if that is below it too the node starts a new session. A restore
after which etcd passes its old revision before the next keep-alive, a second later, goes unnoticed.

Test: `TestTheCopyFollowsAnEtcdThatHasGoneBack`.
