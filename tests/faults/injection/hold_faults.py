"""Faults while the map has a record on which the subscribers' code aborts, so that the members hold the feed."""

import signal

from faults.injection.process_faults import kill_leader, restart_all, signal_role


def restart_relays(injector):
    cluster = injector.cluster
    cluster.kill_members([cluster.relay, *cluster.rack_relays])
    signal_role(injector.choose_member(), "relay", signal.SIGKILL)


def hold_feed(injector):
    """After each repair the relays restart again, and load a history with the held epochs."""
    for inject_fault in (kill_leader, restart_all, restart_relays):
        injector.wait_for_hosts()
        fence = {"client": "poison", "instance_id": f"unchecked.index.abort.{inject_fault.__name__}"}
        first_epoch = injector.context.apply_command({"type": "blocklist.add"} | fence)["epoch"]
        inject_fault(injector)
        injector.start_processes()
        injector.wait_for_members(injector.cluster.members)
        injector.sleep_between(0.5, 1)
        repair_epoch = injector.context.apply_command({"type": "blocklist.remove"} | fence)["epoch"]
        injector.context.record_event("hold", epoch=first_epoch, repair_epoch=repair_epoch)
        restart_relays(injector)
        injector.start_processes()
