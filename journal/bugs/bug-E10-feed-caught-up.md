# E10: a feed that read nothing said that it was caught up

Model-written. Models that tested the clients and audited the feed found it: `clients/feed-stalls-in-link-cut` and `known/expired_token_gets_pages`.

**Cause.** A volume of which no copy answered was dropped from the page. A deposed owner also answered that nothing followed.

**Fix.** Such a page is not caught up. If it has no changes and no volume has more, it fails with `unavailable`, which sends the client to another node. Only an owner with leases reports the end of its log.

**Test.** `CutOffNodeNeverReportsThatItIsCaughtUp`.

An expired token still gets `unavailable`, not `aborted`, while a copy that may have its entries is down. Nobody can know the truth then, and a false expiry would cost a backup its continuity.

**Cost.** An idle feed gets errors, and retries, while one of its volumes is unavailable.
