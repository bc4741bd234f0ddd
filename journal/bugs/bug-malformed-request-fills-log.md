# Malformed HTTP requests filled the coordinator's log

**Found by** an independent tester (a model), as a lead. It was confirmed on a running cluster.

**Symptom.** Each request that the HTTP parser rejected added an error line of 196 bytes, and needed no token. About
86,000 of them rotate `node.log`, so a scanner or a misconfigured health probe could remove the record of a real fault.

**Cause.** aiohttp logs every parser error. It exempts a bad method in a connection's first request, but the handler hid the
exception from it to keep tokens out of the log, which disabled that exemption too.

**Fix.** A parser error is not logged. The client gets its cause in the 400 response. Failures of a handler are still logged.

**Test.** `test_malformed_request_is_not_logged` in `tests/integration/test_api.py`. Of 26 kinds of malformed request,
14 wrote a line before the fix, and none does now.
