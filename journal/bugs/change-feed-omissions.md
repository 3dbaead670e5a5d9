# Two omissions of the change feed

**Found by** reading; the manual admitted them.

**An advertiser that arrived and expired between two calls** was not listed, although a first full load could have copied its rows. The feed learned ids and days only from the data that a call saw,
and a store forgets both.

**Fix.** Before a replica raises its rollup floor, it writes its advertisers and the expiring days to a document on a majority of the central nodes. It holds the retention barrier by then, so none is missing.
A call that sees a floor already reads a majority. A replica that takes the floor from a peer's files relies on that peer's record.

**Failed attempt.** Recording only the ids passed the unit test, whose day had other advertisers' data. On a real cluster the feed still listed nothing, since neither cursor knew the day.

**Cost.** Each replica writes one document of all ids and expired days per expiry. Without a majority it keeps the expired rollups and tries again; the raw floor and purges still apply.

**Tests.** `RetentionTest.changeFeedListsDataThatArrivesAndExpiresBetweenTwoCalls`, `RetentionEnforcerTest.onlyTheRollupFloorWaitsUntilTheExpiryIsRecorded`
and `ChangeFeedTest.listsAnAdvertiserThatArrivesAndExpiresBetweenTwoCalls`.

**Open: wrong figures that vanish before a check finds them** can leave no evidence on any node, and then no feed can list them ([The change feed](../change-feed.md#traps)). The cluster's state after such a fault equals that without it, and the feed is a function of that state and the cursor. So it would have to list every hour that any report has read, in
every call, although it promises to list unchanged hours only for stated causes. Listing everything after each restart would satisfy the test below, but not fix the bug: a memory fault during one query needs no restart. A wrong file is evidence until a merge deletes it; recounting before each merge was not built. `ChangeFeedTest.listsAWrongFigureThatVanishesBeforeAnyCheck` is expected to fail.
