"""The sources of moved members start again, with their keys, where no successor can reach them."""

from harness.known_issues import check_promise, is_reached_within, mark_known_issue
from harness.replica_connection import create_daemons, make_daemon_command
from integration.disks.test_moved_members import move_by_copy


@mark_known_issue("old copies that no successor reaches have the state of a cluster that was merely stopped")
def test_old_copies_acknowledge_no_command_while_their_successors_are_unreachable(create_cluster):
    cluster = create_cluster(member_count=3)
    create_daemons(cluster, [0])
    cluster.wait_for_convergence()
    sources = move_by_copy(cluster, cluster.members)
    create_daemons(cluster, [1])
    cluster.kill_nodes()
    for source in sources:
        source.delete_memory_files()
        source.start()
    statuses = []

    def is_acknowledged():
        statuses.append(sources[0].send_command(make_daemon_command(1), request_id="second-history").status)
        return statuses[-1] == 200

    has_second_history = is_reached_within(is_acknowledged, 20)
    assert statuses, "the old copy of member 1 never answered"
    check_promise(not has_second_history, "the old copies created daemon 1, which their successors had created")
