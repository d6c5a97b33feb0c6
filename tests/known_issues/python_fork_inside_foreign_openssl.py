"""A Python child cannot connect if it was forked while a thread of another library held a lock of OpenSSL.

Threads of the application create TLS contexts, while the main thread forks children that each read one record.
--control omits those threads.
"""

import os
import signal
import ssl
import threading
import time

from lab_fixture import IS_CONTROL, Lab, run_script
from twinstore import Client, ClientConfig


def create_contexts() -> None:
    while True:
        ssl.create_default_context()


def check_children() -> bool:
    with Lab() as lab, Client(ClientConfig.read_file(lab.config_path), timeout=10) as client:
        for _ in range(0 if IS_CONTROL else 3):
            threading.Thread(target=create_contexts, daemon=True).start()
        deadline = time.monotonic() + 60
        child_count = 0
        while time.monotonic() < deadline:
            if (child := os.fork()) == 0:
                try:
                    signal.alarm(20)
                    client.get(["north/absent"])
                    os._exit(0)
                finally:
                    os._exit(1)
            child_count += 1
            if status := os.waitpid(child, 0)[1]:
                print(f"child {child_count} ended with {os.waitstatus_to_exitcode(status)}")
                return True
        print(f"all {child_count} children read the record")
        return False


run_script(check_children)
