# The follow helpers stalled on a slow link

Model-written. Found by a model that tested the clients.

**How it showed.** At 6 Mb/s a page of 3.5 MB needed over 3 s. The helpers requested it again and again, and reported nothing.

**Cause.** Each retry had the same timeout.

**Fix.** In all three clients a timeout doubles the next one, up to 10 minutes, until the feed is caught up.

**Tests.** `FollowerReceivesAPageThatTakesLongerThanItsTimeout`, `test_feed_lengthens_its_timeout_until_a_page_arrives`, and its TypeScript equivalent.

**Cost.** After an outage in which no node answered, a follower may wait longer before it opens new connections.
