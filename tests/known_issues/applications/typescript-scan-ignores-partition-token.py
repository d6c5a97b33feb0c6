# ruff: noqa: ANN201
"""A14, K7: TypeScript's `scan` discards the request's `pageToken`, so each partition yields the whole range.

With --control, the program pages through each partition with `callMethod`.
"""

import subprocess

from client_harness import IS_CONTROL, run_check, start_lab

SOURCE = """
const client = new twinstore.Client(twinstore.readClientConfig(process.argv[2]), { priority: "batch" });
const scanPage = (request) => client.callMethod(twinstore.RecordService.method.scan, request);
const prefix = "north/";
const { partitionTokens } = await scanPage({ prefix, partitionCount: 4 });
let recordCount = 0;
await Promise.all(partitionTokens.map(async (pageToken) => {
  if (process.argv[3] === "False") {
    for await (const _ of client.scan({ prefix, pageToken })) recordCount++;
    return;
  }
  while (pageToken) {
    const page = await scanPage({ prefix, pageToken });
    recordCount += page.records.length;
    pageToken = page.nextPageToken;
  }
}));
console.log(partitionTokens.length, recordCount);
client.close();
"""


def check_partitions():
    with start_lab() as lab:
        lab.import_records("north/row/", 3000)
        command = lab.make_node_command("scan.mjs", SOURCE, lab.config_path, IS_CONTROL)
        partition_count, record_count = map(int, subprocess.check_output(command, timeout=60).split())
    print(f"expected: 3000 records from {partition_count} partitions\nactual: {record_count}")
    return record_count != 3000


run_check(check_partitions)
