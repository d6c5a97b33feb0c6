# One Scan with an oversized pageToken stalls a node until it is evicted

Model-written. Found by a model that tested tokens and input limits. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/guards/oversized-page-token.py`. No fix has been merged.

**Promises:** A2, A25, A9 (no refusal); any reader token can do it.

**Steps:** a report-priority reader token with one prefix takes a real `nextPageToken`, appends 6 MB of unknown protobuf groups, and sends it.

**Got:** HTTP 200. The node's event loop stops for 0.7 to 0.9 s, its disks are evicted (`DISKS_DOWN`, "its node is unreachable"), counter commits wait as long, and its memory grows by 310 MiB against a reservation of 32 MB.
**Expected:** a quick `invalid_argument`.

**Repeats:** 3 of 3. Control (as many bytes in `prefix`): 400 in 20 ms, no eviction.

**Cause:** `parse_page_token` (`scan_request.cc:37-45`) has no length limit and keeps unknown fields. It runs twice on the event loop (`api_service.cc:342`, `scan_coordinator.cc:28`), and the result is copied again. The element limit of `message_codec.cc` does not see inside the base64.

**Same mistake (one run each):** a padded feed token (`change_position.cc:52`) also got the node evicted. A page token with a 12 MB `next_key`, which is copied for each volume (`scan_cursor.cc:30,95`), took a node to 1.2 GB.
