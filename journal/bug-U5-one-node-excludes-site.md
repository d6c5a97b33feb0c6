# One node excludes site

Model-written. Found by a model that tested failover. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/failover/one_node_excludes_site.py`. No fix has been merged.

**B2, B12.** One node without a route to the other site keeps that whole site out of service.

Steps: cut north-01 from South; only north-01 is evicted. Stop South's nodes for 3 s, and start them.

Got: north-01 returns during the outage. Afterwards all four South nodes stay down while its cut lasts (observed for 45 s), although they reach the other three North nodes. Every commit is `TWO_DISK_GROUPS`. Status says `SITE_DOWN` south and link up, and never names north-01.
Expected: north-01 is evicted again, and commits reach both sites.

Repeats: 2 of 2. Control (same cut, no outage): `TWO_SITES`.

Cause: with a recorded winner, `reachability.cc:68` treats any cut between the sites as a link cut, which also defeats the rule at lines 130-140. The winner is cleared only once the loser has caught up (`revision_planner.cc:145`).

Same mistake: one such cut during a site's rebuild evicts the whole rebuilding site.
