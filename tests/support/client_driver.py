"""A process that runs one client library, and exchanges a line of JSON for each command."""

import json
import subprocess
import sys
from pathlib import Path
from typing import Any, Self

REPOSITORY = Path(__file__).resolve().parents[2]
DIRECTORY = REPOSITORY / "tests/conformance"
CLIENTS_DIRECTORY = REPOSITORY / "clients"
JAVA_CLASS_PATH = (
    f"{CLIENTS_DIRECTORY}/java/build/twinstore-client.jar:{CLIENTS_DIRECTORY}/java/build/test-classes:"
    "/usr/share/java/protobuf.jar:/usr/share/java/gson.jar"
)
JAVA_COMMAND = ["java", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-cp", JAVA_CLASS_PATH]
COMMANDS = {
    "cpp": ["conformance_driver"],
    "python": [sys.executable, "-B", DIRECTORY / "drivers/python_driver.py"],
    "typescript": ["node", CLIENTS_DIRECTORY / "typescript/dist/test/conformance-driver.js"],
    "java": [*JAVA_COMMAND, "twinstore.client.ConformanceDriver"],
}


class ClientDriver:
    def __init__(self, name: str, mode: str, environment: dict[str, str] | None = None) -> None:
        self.name = name
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        self._process = subprocess.Popen([*COMMANDS[name], mode], env=environment, **pipes)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._process.kill()
        self._process.communicate()

    def send_command(self, command: dict[str, Any]) -> Any:  # noqa: ANN401
        self._process.stdin.write(json.dumps(command).encode() + b"\n")
        self._process.stdin.flush()
        if not (line := self._process.stdout.readline()):
            raise RuntimeError(f"the {self.name} driver exited during {command}")
        return json.loads(line)
