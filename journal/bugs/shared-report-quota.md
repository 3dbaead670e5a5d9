# All reports of several advertisers shared one quota

**Found by** an independent test of reports, run by a model.

**Symptom.** After 1,000 asynchronous reports of `[1, 2]`, every other list got 429 for 24 hours, and `DELETE` freed nothing.

**Cause.** A list became the advertiser null, which was the key of the quota and of the admission flow.

**Fix.** The quota is kept by token and advertiser, and a deleted report leaves it. One token can take at most half of a node's total. A list
uses the quota and the admission flow of its lowest advertiser. A first version gave all lists of a token one
quota, and failed the reproduction, whose one token serves several advertisers. A key for each distinct list was rejected, since a token with ten advertisers has 1,023 lists.

**Cost.** The token is not stored, so a node's restart resets the quotas, though not the total.

**Tests.** `AsyncReportServiceTest.quotaBelongsToOneTokenAndIsFreedByDeletion` and `unrelatedListsOfAdvertisersShareNoFlow`.
