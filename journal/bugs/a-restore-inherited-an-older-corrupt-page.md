# A restore traded one corrupt page for another

This was a known issue. A restore that goes round a corrupt page starts from an older checkpoint. If a page of that checkpoint was corrupt too, the copy kept it, though the source had long since replaced it.

- **Cause.** A restore avoided only the pages that some read had met, and no read meets a page that has been replaced. The replay did not fail, since it buffers its writes or puts the page in quarantine.
- **Fix.** Before it goes round, a restore reads every page that the older checkpoint has and the present one lacks. If one is corrupt, it avoids that too, and looks again. It reads with an empty cache, since the owner may still have a good copy of a page that the store has lost.
- **Cost.** Only a restore that avoids a page pays. It reads what has been rewritten since its checkpoint, once for each further corrupt pack.
- **Test.** `TestARestoreDoesNotTradeOneCorruptPageForAnother`.

If the older page is [beyond any log](a-restore-was-advised-for-a-page-that-it-could-not-rebuild.md), each route has a corrupt page. The copy then has the older one, and the source the newer.
