# A bystander of a shortage was suspended with its cause

A review found that when uncounted memory ended two nodes, every long statement that had run on both was suspended for 40 minutes.

We had thought that timing could not tell them apart. It mostly can, given the process's size when each began: the likeliest cause is the last statement
to have begun before three quarters of the growth. Only that one now takes the full weight. The others take a quarter of it, so that a wrong guess cannot shield the cause for ever.
That still suspended a bystander of four deaths. Now it does so only if they had different accounts as their likeliest cause. One account that explains them all is suspended itself, and only a death without it shows that the guess was wrong.

The cost: a statement that runs quietly and then fills the memory, on two nodes just after the same other one has begun, gets that one suspended and ends a third node.
Test: `TestAShortageIsNotBlamedOnABystander`.

**Still open.** A bystander of four deaths that two accounts caused is suspended for 30 s. Its record is the same as that of a cause which hides behind two bystanders in turn. A reproduction is in `test/knownbugs`.
