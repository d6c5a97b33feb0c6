# One format for both kinds of backup

Model-written.

## Problem

`backup create` wrote its own format, with its own writer, threads and resumption. It was neither compressed nor encrypted, could not go to S3, and trusted its directory.
Every fix to the continuous backup's store had to be made twice, or was not.

## Choice

A snapshot backup is a repository with one base and no segments. `write_base` copies both kinds: a partition with a `page_token` stays in its snapshot, and each chunk stores the
next token, so the manifest is no longer rewritten after each chunk. `BackupManifest` remains as the description inside the catalog, so `--json` keeps its fields. Formats 2 and 3 keep only their reader.

| Option | Result |
|---|---|
| Run the follower until its first base is complete | No second path at all, but it needs the change feed, a token that may report backups, and a whole prefix. It would also fail with one failure domain left, where a backup matters most. |
| One base from one snapshot | Chosen. |

### Without a key

`twinstore backup create DIRECTORY` is documented, and has no key.

| Option | Result |
|---|---|
| Require `--key-file` | A nightly job would stop making backups at the upgrade. |
| Generate a key beside the directory | A job that copies only the directory off site would make unreadable backups, and nobody would know until a disaster. |
| Generate a key inside the directory | No more secret than no key, but it looks so. |
| A fixed key of zeros, and a notice | Chosen. It is exactly as private as before, and needs no second code path. S3 always needs a key. |

A command with `--key-file` refuses a backup without a key. Otherwise whoever can write the location could replace an encrypted backup.

### Two runs at once

The directory lock is gone, because S3 has none. Two runs of one range continue the same snapshot, and conditional writes settle each chunk. A new snapshot gets a new base name,
and the former chunks are deleted only after the catalog names them as expired, so one run cannot delete what another has completed.

## Numbers

100,000 JSON records, 187 MB, from a lab of four nodes on the same four CPUs of a busy machine, into memory. The programs alternated.

| | Wall time (s) | CPU time of the command (s) | Size |
|---|---|---|---|
| Format 3 (160e5a6) | 1.84, 1.88, 1.70 | 1.25, 1.27, 1.15 | 179 MiB |
| Repository, with a key | 2.11, 1.89, 1.96 | 2.42, 2.20, 2.18 | 64 MiB |

Compression, encryption and reading back nearly double the command's CPU time, and add about 10% to the wall time. The size depends on the data.

The review expected 400 fewer lines. The shared writer did replace the old one and its file code, but opening the snapshots, resuming and reading remain, so the source is about as long as before.
