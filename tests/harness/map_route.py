"""Cuts a host off from the map service, but not from its peers, without network namespaces."""

import contextlib
import shutil
import signal
from collections.abc import Iterator

from harness.agents import Agent


class MapRoute:
    """For the subscribers of `agent` that use `config_file`, which has a CA file of its own."""

    def __init__(self, agent: Agent) -> None:
        self._agent = agent
        self._ca_file = agent.directory / agent.cluster.ca_file.name
        self.config_file = agent.directory / "client.toml"
        shutil.copy(agent.cluster.client_config_file, self.config_file)
        shutil.copy(agent.cluster.ca_file, self._ca_file)

    @contextlib.contextmanager
    def cut_off(self) -> Iterator[None]:
        """The agent hangs, and without the CA file its subscribers cannot connect to a relay themselves."""
        self._ca_file.unlink()
        self._agent.send_signal(signal.SIGSTOP)
        try:
            yield
        finally:
            shutil.copy(self._agent.cluster.ca_file, self._ca_file)
            self._agent.send_signal(signal.SIGCONT)
