# `correct void --from today-1d` got 400

**Found by** an independent test of the clients, run by a model.

**Cause.** The command leaves `today` to the server's clock and zone rules, but the routes for open voids and repeats parsed their ranges without a clock.

**Fix.** They use the node's clock. A void stores the instants, and the command selects its events by those, so midnight cannot separate the two.

**Test.** `OpenVoidTest.voidKeepsTheInstantsOfRelativeDates`.
