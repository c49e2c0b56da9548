"""With two of five members left and the daemons running, five commands bring I/O back."""

from harness.clustermapctl import Clustermapctl
from harness.restores import erase_member, run_restore
from object_store.store import Client, Store


def test_operator_resumes_io_with_five_commands(cluster):
    with Store(cluster) as store:
        store.start(pg_count=4, object_count=8)
        values = [store.client.write_object(name) for name in store.names]
        cluster.wait_for_convergence()
        *lost_members, restored, other = cluster.members
        cluster.kill_nodes(lost_members)
        for member in lost_members:
            erase_member(member)
        ctl = Clustermapctl(cluster)

        # The operator does not touch the other member.
        restored.terminate()
        run_restore(restored, "--members", f"{restored.id},{other.id}")
        restored.start()
        ctl.run_command("restore finish")
        status = ctl.get_json("restore status")
        assert (status["outcome"], status["next_command"]) == ("complete", "clustermapctl flag unset pause")
        epoch = ctl.get_json("flag unset pause --yes")["epoch"]

        assert len(list(other.data_directory.glob("before-restore-*"))) == 1
        assert [store.client.read_object(name) for name in store.names] == values
        Client(store, epoch).write_object("object0")
        assert store.list_down_ids() == set()
        store.check_history()
