# A statement never guesses a zone or a currency

**Problem.** Two wrong invoices came from the catalog. An advertiser without an entry was billed in UTC, with a warning that only the command printed. And a confirmed
[change of currency](bugs/currency-change-relabels-amounts.md) relabelled all unbilled amounts, of which a live advertiser always has at least two days.

## A missing entry

| Option | Outcome |
|---|---|
| A note in the statement | Rejected. The invoice is still wrong, and once it has a successor it cannot be replaced. |
| Leave the advertiser out until it has an entry | Rejected. Its revenue would go missing as silently. |
| **Refuse, and name the advertisers** | Chosen. The check reads the computed rows, so an advertiser without events needs no entry. |

The cost is that one event with a mistyped advertiser stops the statement for all, until it is voided or has an entry. A request with `time_zone` guesses nothing, and passes.
`bill_without_catalog` exempts only an empty catalog, as in trials; once any entry exists, a missing one is probably a mistake.

## A change of currency

Events have no currency, so only the operator knows when a change takes effect. The upload must now say so, or say that it corrects a mistake.

| Option | Outcome |
|---|---|
| The time of the upload, by default | Failed [earlier](bugs/currency-change-relabels-amounts.md): operators upload days after the period's end. |
| The history in the entry | Rejected. Every later upload would have to repeat it. |
| **A document of former currencies for each advertiser** | Chosen. It is stored before the entry and read after it, so no reader relabels anything in between. |
| A period that spans a change ends early for that advertiser | Rejected. The rules for overlapping chains assume that bounds are within two days of the period's. |
| Rows in two currencies | Rejected. Adjustments, bounds and their readers assume one currency for each period. |
| **Such a period is refused** | Chosen. A change in mid-month costs one more statement. |

**Tests.** `StatementCatalogTest` and `CatalogTermsTest`.
