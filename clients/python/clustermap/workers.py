"""Daemon threads that run the attempts of requests, shared by all clients of a process.

They never exit. An exiting thread holds a global lock of OpenSSL after `Thread.join` has returned, and a child that
is forked at that moment blocks forever in its first TLS call of a new thread.
"""

import os
import queue
import threading
from collections.abc import Callable

_Task = Callable[[], None]


class _WorkerPool:
    def __init__(self) -> None:
        self.process_id = os.getpid()
        self._idle_queues: list[queue.SimpleQueue[_Task]] = []

    def start_task(self, task: _Task) -> None:
        try:
            tasks = self._idle_queues.pop()
        except IndexError:
            tasks = queue.SimpleQueue()
            threading.Thread(target=self._run_tasks, args=(tasks,), name="clustermap-request", daemon=True).start()
        tasks.put(task)

    def _run_tasks(self, tasks: queue.SimpleQueue[_Task]) -> None:
        while True:
            tasks.get()()
            self._idle_queues.append(tasks)


_pool = _WorkerPool()


def start_task(task: _Task) -> None:
    """Runs `task`, which must not raise, in an idle thread or else a new one."""
    global _pool
    if _pool.process_id != os.getpid():
        _pool = _WorkerPool()
    _pool.start_task(task)
