# A replacement relabelled billed amounts

**Found by** an independent test of billing, run by a model.

**Symptom.** A statement billed 1,000 GBP. After the advertiser changed to JPY, its replacement billed 1,000 JPY.

**Cause.** A replacement took the catalog's currency, which is right only if the billed one was a mistake.

**Fix.** It gets 409 `currency_changed` unless `change_currency` is true, which relabels, or false, which keeps the billed currencies. Either default would make one of the two cases silently wrong.
A second independent test found that false still relabelled the times between the old and the new end. Another end, or a later start, now gets the same error.

**Cost.** A program that corrects a currency by a replacement must set the field.

**Test.** `CatalogTermsTest`.
