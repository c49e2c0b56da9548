"""Faults in quick succession, so that they hit elections, recoveries and snapshot transfers."""

import itertools
import shutil
import signal

from faults.injection.process_faults import ROLES, signal_role

STEP_COUNT = 40
ACTION_WEIGHTS = {"kill": 2, "pause": 1, "signal_role": 2, "erase": 1, "delay_fsync": 1, "drop": 2, "recover": 6}


def overlap_random_faults(injector):
    cluster, generator = injector.cluster, injector.random
    links = list(itertools.permutations(cluster.members, 2))
    # The promises hold while a majority keeps its disks.
    erasable_members = injector.shuffle_members()[:2]

    def recover_members():
        cluster.start_members(cluster.members)
        for member in cluster.members:
            member.send_signal(signal.SIGCONT)
            member.slow_fsync_file.unlink(missing_ok=True)

    for action in generator.choices(list(ACTION_WEIGHTS), ACTION_WEIGHTS.values(), k=STEP_COUNT):
        member = generator.choice(erasable_members if action == "erase" else cluster.members)
        match action:
            case "kill":
                member.kill()
            case "pause":
                member.send_signal(signal.SIGSTOP)
            case "signal_role":
                signal_number = generator.choice((signal.SIGKILL, signal.SIGSTOP))
                signal_role(member, generator.choice(ROLES), signal_number)
            case "erase":
                member.kill()
                shutil.rmtree(member.data_directory, ignore_errors=True)
            case "delay_fsync":
                member.slow_fsync_file.touch()
            case "drop":
                cluster.drop_packets(generator.sample(links, generator.choice((0, 0, 1, 3, 6))))
            case "recover":
                recover_members()
        injector.sleep_between(0, 0.5)
    recover_members()
