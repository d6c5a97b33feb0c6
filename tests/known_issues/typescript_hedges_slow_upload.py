"""The TypeScript client hedges an upload that needs over two thirds of its timeout, and both copies time out.

The upload takes about 9 s on a link that all connections share, and its timeout is 10 s. --control has a timeout of
20 s, and shows that one attempt needs less than 10 s.
"""

import subprocess
from pathlib import Path

from lab_fixture import IS_CONTROL, Lab, run_script

UPLOAD_BYTES = 3_000_000
UPLOAD_SCRIPT = """
import { once } from "node:events";
import { connect, createServer } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";

const [modulePath, configPath, uploadBytes, timeoutMs] = process.argv.slice(1);
const { Client, readClientConfig } = await import(modulePath);
const config = readClientConfig(configPath);
const target = new URL(config.sites.north[0]);
const bytesPerMs = uploadBytes / 8800;
let linkIdleTime = 0;
let connectionCount = 0;
const proxy = createServer(async (socket) => {
  connectionCount++;
  const server = connect(Number(target.port), target.hostname).on("error", () => {});
  server.pipe(socket.on("error", () => {}));
  try {
    for await (const data of socket) {
      linkIdleTime = Math.max(linkIdleTime, performance.now() - 50) + data.length / bytesPerMs;
      await sleep(Math.max(0, linkIdleTime - performance.now()));
      server.write(data);
    }
  } catch {
    server.destroy();
  }
}).listen(0, "127.0.0.1");
await once(proxy, "listening");
const url = `https://127.0.0.1:${proxy.address().port}`;
const client = new Client({ ...config, sites: { north: [url], south: [url] } }, { timeoutMs: Number(timeoutMs) });
const value = { kind: { case: "data", value: new Uint8Array(uploadBytes / 3) } };
const mutations = [0, 1, 2].map((index) => ({ key: `north/photo${index}`, operation: { case: "put", value } }));
const startTime = performance.now();
const result = await client.commit({ transactionId: "upload", mutations }).then(() => "committed", String);
console.log(`${connectionCount} connections, ${Math.round(performance.now() - startTime)} ms: ${result}`);
process.exit(0);
"""


def check_upload() -> bool:
    with Lab() as lab:
        module_path = Path("clients/typescript/dist/src/index.js").resolve()
        arguments = [module_path, lab.directory / "client.json", UPLOAD_BYTES, 20_000 if IS_CONTROL else 10_000]
        command = ["node", "--input-type=module", "--eval", UPLOAD_SCRIPT, *map(str, arguments)]
        output = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True, timeout=60).stdout
        print(output, end="")
        return int(output.split()[0]) > 1 and not output.endswith(": committed\n")


run_script(check_upload)
