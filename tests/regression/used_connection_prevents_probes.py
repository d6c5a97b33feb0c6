"""K1, K10: a call that reuses a connection to a paused node must still find the node that serves.

South is paused, and one of North's two URLs is silent. Run from a checkout's root directory, with the TypeScript
client built. With --control the clients make no call before the pause.
"""

import json
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor

from lab_fixture import wait_until
from token_clients import IS_CONTROL, Client, ClientConfig, Lab, run_script

CLIENT_COUNT = 12
TIMEOUT_SECONDS = 15
# Reads one call count per line, and prints the count of failed calls.
TYPESCRIPT_RUNNER = """
import { createInterface } from "node:readline";
import { Client, readClientConfig } from "./clients/typescript/dist/src/index.js";
const client = new Client(readClientConfig(process.argv[1]), { timeoutMs: 1000 * process.argv[2] });
for await (const line of createInterface({ input: process.stdin })) {
  const results = await Promise.allSettled(Array.from({ length: Number(line) }, () => client.get(["north/absent"])));
  console.log(String(results.filter(({ status }) => status === "rejected").length));
}
client.close();
"""


def count_failed_calls(process: subprocess.Popen, call_count: int) -> int:
    print(call_count, file=process.stdin, flush=True)
    return int(process.stdout.readline())


def check_calls() -> bool:
    with Lab() as lab, socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor(32) as executor:
        config = json.loads((lab.directory / "client.json").read_text()) | {"home_site": "south"}
        config["sites"]["north"] = [f"https://127.0.0.1:{listener.getsockname()[1]}", config["sites"]["north"][0]]
        config_path = lab.directory / "silent.json"
        config_path.write_text(json.dumps(config))
        # Each client starts at a random URL of North.
        clients = [Client(ClientConfig.read_file(config_path), timeout=TIMEOUT_SECONDS) for _ in range(CLIENT_COUNT)]
        command = ["node", "--input-type=module", "--eval", TYPESCRIPT_RUNNER, config_path, str(TIMEOUT_SECONDS)]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
        processes = [subprocess.Popen(command, **pipes) for _ in range(CLIENT_COUNT)]
        try:
            assert not any(count_failed_calls(process, 0) for process in processes)
            for client, process in zip(clients, processes, strict=True) if not IS_CONTROL else []:
                client.get(["north/absent"])
                assert count_failed_calls(process, 1) == 0
            lab.inject_fault("pause", "site:south")
            wait_until(lambda: lab.run_cli_command("put", "north/a", "1").returncode == 0, "failover")
            futures = [executor.submit(client.get, ["north/absent"]) for client in clients]
            typescript_count = sum(executor.map(lambda process: count_failed_calls(process, 1), processes))
            python_count = sum(future.exception() is not None for future in futures)
        finally:
            for process in processes:
                process.kill()
                process.wait()
        print(f"failed calls of {CLIENT_COUNT}: Python {python_count}, TypeScript {typescript_count}")
        return python_count + typescript_count > 0


run_script(check_calls)
