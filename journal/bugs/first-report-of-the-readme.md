# The README's last example was refused

**Found by** following the README in a fresh copy of the sources.

**Symptom.** After the example file was loaded into the demo, the report of all advertisers got `mixed_currencies`.

**Cause.** Reports no longer add amounts with a currency to those without one, and the example was older than that rule.

**Fix.** The example groups by `currency` too. No test runs it.
