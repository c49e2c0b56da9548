"""Client threads."""

import random
import threading


class ThreadGroup:
    """Leaving the `with` block stops the threads and raises the first exception of any."""

    def __init__(self):
        self._stop_event = threading.Event()
        self._threads = []
        self._errors = []

    def __enter__(self):
        return self

    def __exit__(self, *exception_info):
        self.stop_threads()

    def start_loop(self, run_step, mean_delay_s=0):
        """Calls `run_step` repeatedly in a new thread."""

        def run_loop():
            try:
                while not self._stop_event.wait(random.uniform(0, 2 * mean_delay_s)):
                    run_step()
            except Exception as error:
                self._errors.append(error)

        self._threads.append(threading.Thread(target=run_loop, daemon=True))
        self._threads[-1].start()

    def stop_threads(self):
        self._stop_event.set()
        for thread in self._threads:
            thread.join()
        if self._errors:
            raise self._errors[0]
