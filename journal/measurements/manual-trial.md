# Trial of the manual and the package

Model-written. A model that had read no source code, tests or journal followed the manual of 445f90f4, first as an application developer and then as an operator.
It used the Debian package of 5786da36, unpacked with `dpkg -x` outside any checkout, on three busy cores. It then corrected the manual from the code.

## What was run

| Task | Result |
|---|---|
| `twinstore-lab demo`, getting started, the tutorial | **Not possible from the package,** which had neither the lab nor a client library. With those files from a build, every output matched. |
| The Python, TypeScript and Java examples | Matched, from a copy of `clients/`. |
| The C++ example | **Did not compile.** It was two fragments, and did not show that `put` takes a `v1::Value`. No package had the library. |
| A topology of 6 machines, written from the field tables, on loopback | Healthy. No page showed `node run`, and the default disk groups differed from the manual (below). |
| Status, a lost quorum up to the prompt of `confirm-restart`, `machine suspend`, `disk drain` and `replace` | As described. The columns of the tables were undefined, and a suspended machine's "0 copies" read as if its data were gone. |
| Snapshot and continuous backup, `history`, `undo`, restore with `--existing` and `--into` | As described. |
| Settings, tokens, a split from 4 to 16 volumes, `audit`, import | As described. |
| 29 respellings of the topology file, and 51 of a CSV file | No crash or silent misreading. The 17 refusals of the topology and the 5 of 12 CSV refusals whose messages were read name the line and the cause. A further CSV column, and a space after each delimiter, are refused by design. |

Not run: `apt install`, the systemd units, LUKS, S3, HAProxy, Prometheus, upgrades and `controller recover`.

## Changes

- The package `twinstore` now has `twinstore-lab`, the sources of three clients, the changelog, and the HAProxy example that the manual already promised. The new package `libtwinstore-dev` has the C++ client.
  The demo, the tutorial and all four examples then ran from these two packages alone. `packaging.documented_paths_are_installed` fails if the manual names a path that is not installed.
- About 70 passages were rewritten, and eight terms were added to the glossary. The API page had never defined `returnValue`. One sentence of `admission.md` read as if windows shrank by 37.5%, which is a limit on latency; the journal already had those constants, so they left the page.
- The [protocol rules](../decisions/protocol-rules.md), about 4,000 words, moved out of `guarantees.md`. No promise changed. The rest is reference text that some reader needs, so the manual is only slightly shorter.

## Product findings

| Finding | Effect |
|---|---|
| In a site with fewer machines than `disk_groups_per_site` (default 4), `init` spread a one-node machine's disks over several groups, without a warning. With 3 machines, the first got `g1` and `g4`. | The default could put both copies of a write on one machine. Suspending that machine also raised `SITE_IMPAIRED`, and moved every owner to the other site. Fixed in 64bc1843. |
| `twinstore volume list \| head -3` prints "broken pipe; the command may have taken effect". | The command changes nothing, so the message misleads. Open. |
| `backup forget` prints its result without the prefix `Accepted:` that other changes have. | Cosmetic. Open. |
