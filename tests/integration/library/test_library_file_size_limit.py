"""The C API writes its cache on behalf of a thread that may not handle SIGXFSZ."""

import functools
import multiprocessing
import os
import resource
import signal

import pytest

from clustermap import native
from clustermap.subscriber import Credentials, Subscriber, load_private_key


@pytest.mark.parametrize("limit_bytes", [0, 4096])
def test_epochs_arrive_beyond_the_file_size_limit(create_cluster, key_file, public_key, tmp_path, limit_bytes):
    cluster = create_cluster(member_count=1)
    grant = {"type": "client.grant", "name": "vm", "public_keys": [public_key], "pools": {}}
    epoch = cluster.apply_command(grant)["epoch"]

    def run_child():
        native.load_library()
        # Subscriber has no parameter for a cache.
        native.Options.__init__ = functools.partialmethod(native.Options.__init__, cache_directory=bytes(tmp_path))
        signal.signal(signal.SIGXFSZ, signal.SIG_DFL)
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        resource.setrlimit(resource.RLIMIT_FSIZE, (limit_bytes, limit_bytes))
        with Subscriber(cluster.client_config_file, Credentials(load_private_key(key_file), "vm")) as subscriber:
            subscriber.wait_for_epoch(epoch)
            for index in range(8):
                fields = {"scope": "cluster", "key": f"key{index}", "value": os.urandom(1000).hex()}
                subscriber.wait_for_epoch(cluster.apply_command({"type": "attribute.set"} | fields)["epoch"])

    child = multiprocessing.get_context("fork").Process(target=run_child)
    child.start()
    child.join()
    assert child.exitcode == 0
