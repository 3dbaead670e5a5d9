# The demo, and its test, failed on a busy machine

**Found by** `DemoIT`, which failed twice at load averages above 100. The logs show two different causes.

| Symptom | Cause | Fix |
|---|---|---|
| `demo` ended with `request timed out`, and stopped its cluster. | It sent each batch to one site, and gave up after 60 s. Stopping two nodes of a site did the same. | It tries the other sites, as any sender should. `DemoTrafficTest` covers that. |
| After a restart of all 21 nodes, `query --min-watermark now` got `watermark_not_reached`. | A ready node need not have a checkpoint of the present yet, and each of the three central nodes waits only 5 s for one. | The test repeats the query after that refusal, and still requires the exact total. |

The second cause is inferred. With the 21 restarted nodes confined to one core, 2 of 23 such queries took over 5 s longer than the others, which fits one refusal each; none failed.
**Wrong guess:** busy loops in one shell would starve the nodes. Linux shares a core among sessions first, and each node has its own.
