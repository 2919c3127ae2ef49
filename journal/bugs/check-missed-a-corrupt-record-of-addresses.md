# `varve check` missed a corrupt record of addresses

An independent tester flipped a bit in `system/address/`. No node could start, yet `varve check` found nothing.

- **Cause.** Only a starting node read the record.
- **Fix.** The check of any database reads the newest record, and names `varve adopt` as the cure.
- **Test.** `TestTheRecordOfAddressesIsChecked`.
- **Cost.** A LIST and two GETs for each check.
