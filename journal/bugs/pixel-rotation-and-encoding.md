# The pixel recipe missed the end of rotated files, and stored values undecoded

**Found by** an independent test of the clients, run by a model. The docs admitted both.

**Symptom.** 4,178 of 126,716 events needed a manual load after rotations. `a%20b` was stored as `a%20b`.

**Cause.** syslog-ng leaves a renamed file when a new one appears, even while flow control holds it back. nginx does not decode `$arg_` variables.

**Fix.** nginx writes one file a day and never renames it; syslog-ng follows all of them. syslog-ng decodes each line, after it has turned
encoded quotes, backslashes and control characters into JSON escapes. `+` stays in `event_id` and `event_time`, so identities that 0.2.0's
recipe allowed do not change. A line has the field `url_encoded` until it is decoded, so `load` cannot store a second, undecoded identity.

**Rejected.** Following renamed files by a pattern sends each file again at every rename. Decoding in nginx needs a module that not every
distribution packages.

**Test.** `RecipeIT` changes the date while the token is refused, with real nginx and syslog-ng.
