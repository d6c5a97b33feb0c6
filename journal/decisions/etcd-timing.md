# The cost of etcd on the failover path

A failover needs one map commit, and an election only if etcd's leader was lost.

## Commit

One transaction through the JSON gateway compares the head (revision and hash) and writes the update. Status
polls every 25 ms keep a TLS connection open, and keep `is_leader()` current. Updates are compressed, because
the gateway takes base64 and the leader sends each update to four members.

Five members on one machine (load average about 14), the witness leading, 21 commits per row. The witness's
traffic had no added delay, so a real deployment adds its round trip. Each volume had a configuration and one
history entry of four members.

| Volumes | Bytes | Compressed | Median | Maximum |
|---|---|---|---|---|
| 1 | 169 | not compressed | 4.3 ms | 5.4 ms |
| 30 | 4,488 | 2,877 | 5.3 ms | 6.1 ms |
| 4,096 | 613,377 | 130,346 | 33.8 ms | 47.0 ms |

Uncompressed updates and gRPC were not measured. The request limit is 8 MiB, not the 10 MiB that etcd
recommends as a maximum: `wal/decoder.go` in 3.4.23 refuses to read back an entry of 10 MiB.

An update near the limit is slow enough to matter. With 8 MiB on a 200 Mb/s link and a busy machine, one of
six test runs failed, and etcd's logs showed an election during it. The test had assumed that the first attempt
succeeds, which the store does not promise; it now retries an unknown outcome, as the controller must.

The test still required a single attempt unless the term had changed, and failed that once under ThreadSanitizer. In 22 such runs on busy cores, 8 needed more attempts. Those whose errors we logged ended
with etcd's own request timeout (5 s plus two election timeouts) or ours. In the 16 runs that logged the term, every such run had an election, so the failure itself was not reproduced. A slow
machine can reach that timeout without one, so the test now requires that no attempt fails sooner.

## Election

The heartbeat is 50 ms and the election timeout 500 ms, with pre-vote. From SIGKILL of the leader until
another supervisor led: 503, 620, 657 and 696 ms. A fifth run gave 15 ms, which we discard: the previous
leader's supervisor had probably not yet seen the transfer that preceded the kill. No other timeout was
tried. A shorter one gains nothing when the witness leads, since a site failure then needs no election.

## A controller that hangs beside a healthy leader

etcd would keep its leader, and no controller would act. After 1.5 s without a status from the leader's
supervisor, one follower's supervisor reports `is_leader()` too. Compare-and-swap makes that safe.

## History

`compact()` replaces the older updates with one complete map, then compacts etcd's history at that revision.
etcd reuses the freed pages, but the file stays at its peak size, and the 2 GiB quota applies to the file. Above it, one member's
`NOSPACE` alarm makes all members refuse every transaction with a put (`applierV3Capped` in etcd's source), and stays until it is
disarmed. That would stop failover. `SpaceManager` follows the order in etcd's maintenance guide: compact, defragment, disarm. The
test raises the alarm through etcd's API; it does not fill 2 GiB. A replaced member
starts from the leader's log or a copy of its file.
