# What the dashboard may claim

## Problem

Tried in a browser, release 0.1.0 showed a green "Current" over wrong figures in three ways: a frozen node left 43 impressions
on screen instead of 50, raw events never refreshed, and the table could be partial while the banner described the chart.
On flat traffic, This month read "-75.7%". The browser's zone rules set the range while the server's set the buckets.

## Decisions

- **One component owns all queries of a report**, and the banner shows their least complete answer. A banner for each panel was
  the alternative, but the reader would have to combine them.
- **Staleness follows the answer's age, not a timeout.** A legal query can take 60 s, so a timeout alone would leave old
  figures green for more than a minute. The age limit is 25 s. The timeout only frees a hung connection, and counts time without
  bytes, so that a long download survives.
- **Luxon gets a zone built from the server's offsets.** Sending only `today-29d` would not do: the page also needs
  empty buckets, drill-down bounds and labels for raw events.
- **Names are sorted in the browser**, up to 50,000 rows, because the engine orders ids.
- **React Aria** provides dates, menus and short selects. React Select stays for searchable and multiple selects. TanStack Table
  only toggled the sort order, and was removed. The bundle is 1.4 MB before compression.

## Wrong guesses

- To compare an unfinished period, the first version cut only the previous range at the same elapsed time. Its test passed, but a
  screenshot of Last 30 days showed a zero on 31 December. Both ranges started on the 10th and had different lengths, so the server
  shifted by one month. Ranges that are not whole months are now both cut.
- The server returns a previous value of zero for 29 to 31 March against February. The chart drew that as a collapse. Buckets with
  such a date now have no comparison.
- Moving the focus to the submit button on Enter did not submit the dates. The form is now submitted explicitly.

## Limit

The central site cannot learn of an outage extension while the site is cut off. The Operations page therefore gives an estimate
until `max_outage`, and "unknown" afterwards.
