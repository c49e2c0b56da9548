"""Daemon threads that run the attempts of requests, shared by all clients of a process.

They never exit. An exiting thread holds a global lock of OpenSSL after `Thread.join` has returned, and a child that
is forked at that moment blocks forever in its first TLS call of a new thread.
"""

import errno
import os
import queue
import threading
from collections.abc import Callable

_Task = Callable[[], None]


def start_thread(task: _Task, name: str) -> threading.Thread:
    """Raises BlockingIOError at the process's limit on threads, so that only one attempt fails."""
    thread = threading.Thread(target=task, name=name, daemon=True)
    try:
        thread.start()
    except RuntimeError as error:
        raise BlockingIOError(errno.EAGAIN, str(error)) from error
    return thread


class _WorkerPool:
    def __init__(self) -> None:
        self.process_id = os.getpid()
        self._idle_queues: list[queue.SimpleQueue[_Task]] = []

    def start_task(self, task: _Task) -> None:
        try:
            tasks = self._idle_queues.pop()
        except IndexError:
            tasks = queue.SimpleQueue()
            start_thread(lambda: self._run_tasks(tasks), "clustermap-request")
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
