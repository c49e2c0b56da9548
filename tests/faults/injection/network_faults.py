"""Silent packet loss between members. Clients still reach every member."""

import itertools


def partition_members(injector, *groups):
    injector.cluster.drop_packets(
        [pair for group_pair in itertools.permutations(groups, 2) for pair in itertools.product(*group_pair)]
    )


def isolate_leader(injector):
    """The leader is alone, or with one follower."""
    injector.wait_for_subscribers(injector.cluster.members)
    members = injector.list_members()
    minority_size = injector.random.choice((1, 2))
    partition_members(injector, members[:minority_size], members[minority_size:])
    injector.hold_outage(members[:minority_size])


def partition_without_majority(injector):
    injector.wait_for_subscribers(injector.cluster.members)
    members = injector.shuffle_members()
    partition_members(injector, members[:2], members[2:4], members[4:])
    injector.hold_outage(members, is_total=True)


def drop_leader_output(injector):
    leader, *followers = injector.list_members()
    injector.cluster.drop_packets(itertools.product([leader], followers))
    injector.sleep_between(2, 4)


def drop_leader_input(injector):
    leader, *followers = injector.list_members()
    injector.cluster.drop_packets(itertools.product(followers, [leader]))
    injector.sleep_between(2, 4)


def cut_leader_link(injector):
    leader, follower, *_ = injector.list_members()
    partition_members(injector, [leader], [follower])
    injector.sleep_between(3, 5)


def keep_links_of_one_follower(injector):
    *other_members, _ = injector.list_members()
    partition_members(injector, *([member] for member in other_members))
    injector.sleep_between(2, 4)


FAULTS = [
    isolate_leader,
    partition_without_majority,
    drop_leader_output,
    drop_leader_input,
    cut_leader_link,
    keep_links_of_one_follower,
]
