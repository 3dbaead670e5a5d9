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

**Unbilled amounts** took the new currency until uploads got a [date of effect](../catalog-terms-of-statements.md).

No rule over the present inputs avoids that. Take an entry in yen, unbilled amounts, and a confirmed upload in dollars. If yen was a typing error, or the change took effect at the last statement's end, the amounts are dollars.
If it takes effect with the upload, they are yen. Events have no currency, so the requests are identical. A fix needs a new input, a date of effect.

**Failed attempt.** A confirmed upload stored the former currency with its time, and `CurrencyHistory` applied it to all earlier times. The expected failure passed, but 10 of the 16 cases of `CurrencyChangeTest` failed:
after the manual's procedure, 15 yen and 33 dollars were reported as 48 yen.

**Cost.** Reports that added amounts across a change are refused. Each report with amounts compares the lists of statements and entries with cached ones, and the first after a start reads
every statement; neither was measured.

**Tests.** `CurrencyChangeTest`, `CurrencyPeriodTest`, and "shows amounts in the currency of their dates" in the dashboard's tests.

