Model-written.

# A controller with a full disk discarded its etcd data

- **Found** by a model that tested the operator's tools (`full-controller-disk-discards-member`).
- **Cause:** etcd exits on ENOSPC, and the supervisor took that for damage.
- **Fix:** an exit with less than one log segment of free space requests no replacement, and a member neither starts nor is replaced with less than 1 MiB free.
- **Test:** `tests/api/test_controller_disk_space.py`.
- **Cost:** a damaged member may not be replaced until 64 MB are free.

**A race in the first fix.** Its test failed in 2 of 48 runs. If the disk filled while etcd started, the failed allocation returned a whole segment, so the disk did not look full and the member was replaced. The check now requires room for both segments that etcd preallocates, and the test keeps the disk full.
