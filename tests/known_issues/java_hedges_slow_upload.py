"""The Java client hedges an upload that needs over two thirds of its timeout, and both copies time out.

The upload takes about 9 s on a link that all connections share, and its timeout is 10 s. --control has a timeout of
20 s, and shows that one attempt needs less than 10 s.
"""

import contextlib
import json
import socket
import subprocess
import threading
import time
from pathlib import Path
from urllib.parse import urlsplit

from lab_fixture import IS_CONTROL, Lab, run_script

UPLOAD_BYTES = 3_000_000
BYTES_PER_SECOND = UPLOAD_BYTES / 8.5
CLASS_PATH = "clients/java/build/twinstore-client.jar:/usr/share/java/protobuf.jar:/usr/share/java/gson.jar"
PROGRAM = """
import twinstore.client.*;
import twinstore.v1.*;

class Upload {
  public static void main(String[] arguments) throws Exception {
    var value = Value.newBuilder().setText("x".repeat(Integer.parseInt(arguments[1])));
    var mutation = Mutation.newBuilder().setKey("north/photo").setPut(value);
    try (var client = new Client(ClientConfig.readFile(java.nio.file.Path.of(arguments[0])))) {
      client.get("north/photo");
      client.withTimeout(java.time.Duration.ofSeconds(Integer.parseInt(arguments[2])))
          .commit(CommitRequest.newBuilder().addMutations(mutation).build());
      System.out.println("committed");
    } catch (TwinstoreException error) {
      System.out.println(error);
    }
  }
}
"""


def start_relay(node_url: str) -> str:
    listener = socket.create_server(("127.0.0.1", 0))
    lock = threading.Lock()
    idle_time = 0.0

    def relay_data(source: socket.socket, target: socket.socket) -> None:
        nonlocal idle_time
        with contextlib.suppress(OSError), target:
            while data := source.recv(16 << 10):
                with lock:
                    idle_time = arrival_time = max(idle_time, time.monotonic() - 0.05) + len(data) / BYTES_PER_SECOND
                time.sleep(max(arrival_time - time.monotonic(), 0))
                target.sendall(data)

    def accept_connections() -> None:
        while True:
            pair = (listener.accept()[0], socket.create_connection(("127.0.0.1", urlsplit(node_url).port or 0)))
            for arguments in (pair, pair[::-1]):
                threading.Thread(target=relay_data, args=arguments, daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return f"https://127.0.0.1:{listener.getsockname()[1]}"


def check_upload() -> bool:
    with Lab() as lab:
        config = json.loads(Path(lab.config_path).read_text())
        url = start_relay(config["sites"]["north"][0])
        config_path, program_path = lab.directory / "relayed-client.json", lab.root_directory / "Upload.java"
        config_path.write_text(json.dumps(config | {"sites": {"north": [url], "south": [url]}}))
        program_path.write_text(PROGRAM)
        command = ["java", "-cp", CLASS_PATH, program_path, config_path, UPLOAD_BYTES, 20 if IS_CONTROL else 10]
        output = subprocess.run(list(map(str, command)), stdout=subprocess.PIPE, text=True, check=True).stdout
        print(output, end="")
        return output != "committed\n"


run_script(check_upload)
