# A truncated download looked complete behind the proxy recipes

**Found by** an independent test of the clients, run by a model.

**Symptom.** When the serving node stopped, an HTTP/2 client of HAProxy saved 18 of 68.5 MB of CSV with status 200 and exit code 0. So did an
HTTP/1.0 client of nginx.

**Cause.** A node reports a failure by closing a chunked response early. HAProxy 2.6 ends the client's HTTP/2 stream normally after that. nginx
speaks HTTP/1.1 to the node, so the node's refusal of HTTP/1.0 never applied.

**Fix.** The HAProxy recipe offers only HTTP/1.1 for reports. The nginx recipe names its client's protocol in `Via`, and a node answers 426 if any
hop is HTTP/1.0.

**Test.** `RecipeChecks.assertOnlyProtocolsThatReportTruncationGetCsv`, in `LoadCommandIT`.
