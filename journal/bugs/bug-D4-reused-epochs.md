Model-written.

# A forced recovery reused revisions and epochs

- **Found** by a model that tested operations (`operations/recover-merges-histories`): the sites held different records under `HEALTH_OK`.
- **Cause:** the new generation counted on from the survivors' map, and the lost controllers had used the same numbers.
- **Fix:** `make_recovered_map` raises the revision and every epoch to the generation times 10^6, and by at least 2^24. A lost epoch is then in no lineage by accident.
- **Tests:** `RecoveredMap.*`, and `expect_map_is_recovered` in `tests/etcd/restart_test.cc`; neither was run without the fix. The reproduction passes, with a degraded cluster: it declares North lost once the volumes wait.
- **Cost:** revisions and epochs have 16 digits after a recovery. No format changes.
- **Not changed:** a node accepts a map whose 1,024 ancestors do not include its revision, because every node returns that way from a long outage. Within one generation, a fork needs several rolled-back controllers.
