# A change of currency relabelled billed amounts

**Found by** reading; the manual admitted it.

**Symptom.** After 100 yen were billed and the advertiser changed to dollars and spent 1, a report showed 101 dollars.

**Cause.** Reports took one currency for all times from the catalog.

**Fix.** `CurrencyHistory` derives each advertiser's periods from the statements that are not replaced, and the catalog covers the rest. A query carries the periods of advertisers whose currency changes within its ranges.
The planner divides their scans at the change, and omits the periods that a filter rejects. A sum across a change gets `mixed_currencies`. The dashboard reads the periods from the entry.

| Rejected option | Obstacle |
|---|---|
| Change at the time of the upload | The next statement bills its whole period in the new currency, and a typing error could not be corrected. |
| Store the history in the entry | A replaced statement would leave it wrong, and changes under 0.2.0 would be missing. |

Unbilled amounts still take the new currency, as the refusal of an unconfirmed change says and as their statement will. So an installation without statements has no history.
An upload does not say from when its currency applies. The manual's procedure uploads it at least `max_lateness` after the change, and the correction of a typing error applies to all times.
Both need the relabelling, so avoiding it takes a new input: a date of effect.

**Cost.** Reports that added amounts across a change are refused. Each report with amounts compares the lists of statements and entries with cached ones, and the first after a start reads
every statement; neither was measured.

**Tests.** `CurrencyChangeTest`, `CurrencyPeriodTest`, and "shows amounts in the currency of their dates" in the dashboard's tests.
`UnknownCurrencyTest.pastAmountsKeepTheirCurrencyAfterAChange` has unbilled amounts, and is expected to fail.
