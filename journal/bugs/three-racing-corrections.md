# Three racing corrections restored an undone price

**Found by** reading; the manual admitted it. An independent test of billing, run by a model, gave the two further leads.

**Symptom.** A `reprice` of the revenue won its revision against a cost of 900. A third command set the cost to 100, and the first then restored 900. All exited with 0.
A command whose restoration lost could also exit with 1 although its own change was in effect.

**Cause.** Stored bodies do not name the fields that their commands set, and a command whose values were already stored saved nothing. The winner also defended a restoration like its own change.

**Fix.**

- A command whose values are stored saves them again if another body of that revision has other values.
- A later revision with exactly the winner's values ends the restoration of a single field. After any other later revision that lacks the displaced change, the winner restores nothing and exits with 1, unless the event is void.
- `UnconfirmedCorrection` merges again without its restoration if another body has that revision.

`correct void --request` also passed its dry run and then got 400, for `include_void`, a null field or a filter by `currency`. The first two are now dropped, and the last needs a closed range.

**Alternative.** Storing the set fields with each body would decide every case, but changes the formats of batches and segments.

**Cost.** A repeated command looks up the bodies of its revised events.

**Tests.** `CorrectionTest`; in `CorrectionIT`, `priceThatEqualsAnUnmergedWinnerIsSavedAgain` and `voidTakesEveryRequestThatItsDryRunTakes`.
