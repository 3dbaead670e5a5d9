# `load --replace` stopped at a purged or expired row

**Found by** an independent test of the clients, run by a model, from reading the code.

**Symptom.** With a row of a purged advertiser, `load --replace --proceed` saved an unpredictable part of the other rows and stopped. A row of an expired day refused the whole file.

**Cause.** The command validated rows against default settings, so it learned of retention only from a site's rejection or a failed lookup.

**Fix.** It reads the floor and the purged advertisers from `GET /v1/write-limits`, and rejects those rows with the site's own rules before it saves the others. `--dry-run` now predicts them.

**Cost.** One request, which central nodes of 0.2.0 do not serve. A purge that starts during the command still stops it; a second run finishes.

**Test.** `CorrectionIT.replaceSavesTheOtherRowsIfSomeArePurgedOrExpired`.
