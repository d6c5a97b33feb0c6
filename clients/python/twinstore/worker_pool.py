"""The threads that run attempts."""

import queue
import threading
from collections.abc import Callable

from .process_local import ProcessLocal


class WorkerPool:
    """Thread-safe. Starts each task at once, on an idle daemon thread or a new one.

    Its threads never exit. An exiting thread takes a global lock of OpenSSL, which a fork at that moment would leave
    locked in the child.
    """

    def __init__(self) -> None:
        self._tasks: queue.SimpleQueue[Callable[[], None]] = queue.SimpleQueue()
        self._idle_workers = threading.Semaphore(0)

    def start_task(self, task: Callable[[], None]) -> None:
        if not self._idle_workers.acquire(blocking=False):
            threading.Thread(target=self._run_tasks, name="twinstore", daemon=True).start()
        self._tasks.put(task)

    def _run_tasks(self) -> None:
        while True:
            self._tasks.get()()
            self._idle_workers.release()


WORKER_POOL = ProcessLocal(WorkerPool)
