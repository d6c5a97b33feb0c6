# WA11: false statements of the dashboard and the events

Model-written. Found by a model-written tester of 0.3.0, in a browser.

| Statement | Cause | Fix |
|---|---|---|
| "The cluster reports no problem", while commits took over 200 ms | The page judged the median, and most requests are reads. | It also judges p90 and p99 against their best, if at least one request in two seconds is that slow. |
| "p99 at best" became the slow value when the load rose | Only periods of about the present load counted, and the first at a new load was slow. | A lighter period counts if it is faster by over 10 ms, which load alone does not explain. |
| After a blackout, South "takes over" without power | North's disks were briefly down, and South had not been missed yet, so the map named South the winner for a second. | A site becomes the winner only while one of its nodes reports. |
| Nothing said that no counter was served | The quorum's outage and the site's loss were separate events. | `WINNER_SET` says so if the quorum was lost since the site last worked. |
| "No commits" on the losing side of a cut | The figures were those of the nodes that answered. | The sentence names them. |
| A suspended site "needs the missing disks" | Its disks are down in the map. | The page names the suspension. |
| "A new cluster", after a blackout | A node without a map cannot know which it is. | The message names only the controllers. |
| "57 copies syncing" while repair waited | Status counted log-only replacements. | It lists them apart, as the page did. |
| Splits hid a site's loss; empty bars looked full in dark mode; a long key broke its table | | Splits are routine events, the bars have their own colours, and only the key wraps. |

**Tests.** `web/test/dashboard.test.js`, `IncidentRecorderTest.SiteWithoutPowerTakesNothingOverAfterABlackout` and `LatencyBaselineTest.LoadThatRisesDuringASlowdownKeepsTheBaseline`. The reworded message has no test.
