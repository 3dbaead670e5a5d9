# Noticing events that never arrive

## Problem

A shipper's token expired, and 501 of 15,401 events counted without an alert. A rejected backlog of 5,000 events
raised none either, because the rule needed a rate that lasted ten minutes.

## Alerts

| Option | Assessment |
|---|---|
| `increase(counter) > 0` | Misses a series that starts with its first failure. |
| Export every series as 0 at start | Needs a list of all codes, and misses a failure before the first scrape. |
| A gauge with the time of the last failure | Chosen. The rule test fires from one sample, followed by a restart. |

A fixed warning period for tokens would always fire for those that a program renews hourly. The rule therefore uses
the last quarter of the lifetime, at most 14 days, and skips lifetimes under a day.

## Accepting a Kafka gap

| Option | Assessment |
|---|---|
| A flag | Left in a service file, it hides every later gap. |
| Offsets for each partition | The list is long, and retention moves the offsets while the operator copies it. |
| A time limit | Chosen. It covers all instances and expires by itself. The source commits the offset after the gap. |
