# Commands widened a selection after bad input

**Found by** an independent test of the clients, run by a model.

**Symptom.** `correct void` voided too much if `--request` had `filters` twice, or with `--advertiser ,` from unset shell variables.

**Cause.** The commands parsed the file leniently, so the node never saw the repeated field, and decimals passed through a double. An empty list
counted as an absent option. Routes other than reports also kept the last of two equal keys.

**Fix.** The commands use the node's parser, all routes refuse a repeated key, and an empty `--advertiser` is an error.

**Tests.** `OptionsTest.refusesARequestFileThatRepeatsAField` and `refusesAListOfNoAdvertisers`.
