# /metrics accepted a token with prefixes

Model-written. Found by a model that tested the guards (`guards/metrics-accepts-prefix-token`).

**Symptom and cause.** `GET /metrics` answered a token with prefixes, because its handler only authenticated.

**Fix.** It returns `permission_denied`, as the other methods do.

**Test.** `ApiServiceTest.MetricsRefuseATokenWithPrefixes`. The reproduction passes on real processes.

**Cost.** A scraper that used such a token needs one without prefixes.
