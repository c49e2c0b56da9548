"""The store of release 0.5, whose connections are not authenticated, on a cluster of this release."""

from harness import BINARY_DIRECTORY, wait_until
from harness.releases import RELEASE_DIRECTORY, requires_release
from object_store.fencing_support import mark_daemons
from object_store.store import POOL_NAME, SETTINGS, Client, Store


@requires_release
def test_store_of_the_previous_release_serves_and_keeps_its_objects_across_its_upgrade(create_cluster):
    with Store(create_cluster(member_count=1, settings=SETTINGS), RELEASE_DIRECTORY / "bin") as store:
        store.start(pg_count=2, object_count=4, flags=["nodown"], rack_sizes=[1] * 3, placement_version=1)
        attachment = {"type": "namespace.attach", "pool": POOL_NAME, "namespace": "disk"}
        attachment |= {"client": "vm", "access": "rw"}
        error = store.cluster.members[0].send_command(attachment).json["error"]
        assert "booted without the feature namespaces" in error["message"]
        value = store.client.write_object(store.names[0])
        assert wait_until(lambda: store.list_results(type="get", name=store.names[0]), "a read") == [{"value": value}]

        store.client.process.expect_clean_exit()
        for daemon in store.daemons:
            daemon.kill()
        mark_daemons(store, "daemon.mark_down", store.daemons)
        store.program_directory = BINARY_DIRECTORY
        store.start_daemons()
        # A relay may still count the session of the previous client.
        client = Client(store, store.cluster.apply_command(attachment | {"force": True})["epoch"])
        client.write_object("disk/0")
        assert all(client.read_object(name) for name in [*store.names, "disk/0"])
        store.check_history()
