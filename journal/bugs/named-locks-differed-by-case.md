# Named locks differed by case

- **Found by** an independent tester.
- **How it showed.** `GET_LOCK('Bob')` and `GET_LOCK('bob')` had a holder each. In MySQL they are one lock.
- **Cause.** Names were compared as bytes.
- **Fix.** A lock's home and the arbiter both fold them. A claim keeps the client's spelling, so the previous release still sees a conflict between equal ones.
- **Test.** "the case of a lock's name makes no difference", in `locks.txt`.
- **Cost.** None.
