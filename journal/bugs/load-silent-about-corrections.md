# `load` did not warn of rows that lost to a correction

**Found by** an independent test of the clients, run by a model.

**Symptom.** After `load --replace`, loading the original file again printed "1 events saved" and no warning, while reports kept the replacement.

**Cause.** The check listed conflicts, which are two bodies of one revision. A row that equals a superseded revision is no conflict.

**Fix.** It lists the events of the load's range that have several bodies. Large voids make that list long, so once it exceeds the number of loaded rows, or 500,000, the check looks up
the rows instead.

**Cost.** A load into a range with corrections reads its files a second time.

**Test.** `CorrectionIT.loadReportsRowsThatLoseToACorrection`.
