# ruff: noqa: ANN201
"""B7: TypeScript silently stores U+FFFD for half a surrogate pair, so two different keys name one record.

The application truncates two surnames with `slice`, which splits their second character. With --control it keeps the
whole character.
"""

import json
import subprocess

from client_harness import IS_CONTROL, run_check, start_lab

SOURCE = r"""
const client = new twinstore.Client(twinstore.readClientConfig(process.argv[2]));
const keys = ["\u7530\u{20BB7}", "\u7530\u{29E3D}"]
  .map((name) => "state/name/" + name.slice(0, Number(process.argv[3])));
try {
  for (const [index, key] of keys.entries()) {
    const operation = { case: "put", value: { kind: { case: "text", value: `customer${index}` } } };
    await client.commit({ transactionId: `save${index}`, mutations: [{ key, operation }] });
  }
  console.log(JSON.stringify((await client.get(keys)).map((record) => record.value.kind.value)));
} catch (error) {
  console.log(JSON.stringify(error.message));
}
client.close();
"""


def check_keys():
    with start_lab() as lab:
        command = lab.make_node_command("keys.mjs", SOURCE, lab.config_path, 3 if IS_CONTROL else 2)
        result = json.loads(subprocess.check_output(command, timeout=60))
    print(f"expected: ['customer0', 'customer1'], or an error\nactual: {result}")
    return isinstance(result, list) and result != ["customer0", "customer1"]


run_check(check_keys)
