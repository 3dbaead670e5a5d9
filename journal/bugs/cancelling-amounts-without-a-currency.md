# Amounts without a currency passed the check if their total was zero

**Found by** an independent test of reports, run by a model.

**Symptom.** An advertiser without a currency had a sale and its refund on different days. A report by day added each to amounts in dollars.

**Cause.** The [check](amounts-without-a-currency.md) tested only the totals.

**Fix.** If such advertisers have events and their totals are zero, the check looks for a group of the report in which an amount is not zero.

**Cost.** In that case, one more scan for each amount and range. It was not measured.

**Test.** The cases up to 6 March in `UnknownCurrencyTest`.
