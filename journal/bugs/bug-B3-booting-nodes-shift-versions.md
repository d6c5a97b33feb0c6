# Nodes that start with wrong clocks shift all versions

Model-written. Found by a model that tested backup, restore and upgrade, in the fix of D11.

**Promise:** R14.

**Symptom.** One site, or 3 of 8 nodes, starts with clocks an hour ahead. All later versions are an hour ahead, and `restore --at TIME` exits with 0 and reverts writes from before TIME.

**Cause.** A node took the median of the clocks that it had heard so far, and a starting node hears its neighbours first. Every node then observed its timestamps.

**Fix.** A node that the map shows as working counts in the median even before it is heard, as a clock that may be any time. Without a majority of known clocks, a node only follows its peers' timestamps.

**Test.** `WallClockTest.VersionsIgnoreASiteThatStartsWithWrongClocksBehindACut` fails without the fix.

**Cost.** If half of the working nodes do not return from a blackout, versions lag the time until the map shows those nodes as down.
