# Batch commits over 256 KiB time out silently on the overloaded survivor (B9)

Model-written. Found by a model that tested overload. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/overload/refused-batch-loses-connection.py`. No fix has been merged.

**Steps.** Kill North and overload South with counters. Three Python clients with open connections send batch commits of 500 x 1 KB, with a 10 s timeout. They share the counters' source address, as behind a NAT or proxy.

**Got.** 12 of 12 end with the client's own timeout and an unknown outcome. `twinstore status` from that address also failed to connect (2 of 3). **Expected.** Busy.

**Repeated** 3 of 3. The control (100 bytes per record) gets 122 busy replies of 122. From its own address a client also gets busy, after 2.7 s for its first handshake.

**Cause.** The node closes the connection when it refuses a body over 256 KiB (`src/net/http_server_connection.cc:165`), and counts its own close against the source (`:57`). The retry needs a handshake. Those are limited to 20 or 100 a second (`handshake_queue.cc:14`), and the counters' pools use them up; older ranked ones are served newest first (`accept_backlog.cc:110`). No request reaches the node.

**Same mistake.** Refused counter commits with photos, and import's 512 KiB batches (by reading).
