# Two simultaneous uploads both gave a first currency

**Found by** reading; the manual admitted it.

**Symptom.** Uploads of JPY and USD for one advertiser through two nodes both got 200, in 25 of 40 tries.

**Cause.** Each checked the stored currency before either had written.

**Fix.** An upload first publishes its version and currencies in its node's claim document, and then reads the other claims and the entries. So at least one of two sees the other.
It withdraws its claim and answers `currency_changed` if the one with the higher version would change a currency without confirmation. A newer entry supersedes a claim, so none needs a lease.

**Alternative.** A vote for each upload would always let one succeed, but needs a second ledger, with its own rules for splits and restores.

**Cost.** One more write and three more listings for each upload. Both uploads are refused if the one that should withdraw takes over a second. After a node fails during an upload, another currency for its advertisers needs a confirmation.

**Tests.** `CatalogTest.simultaneousUploadsDoNotBothGiveAFirstCurrency` and `unfinishedUploadConflictsOnlyWithAnotherCurrency`.
