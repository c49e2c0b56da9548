"""Barriers in a run with restores, whose deltas do not show in which epochs a daemon was up."""

from faults.recorder import get_time

BARRIER_TIMEOUT_MS = 2000


def read_boots(context):
    """Returns a current epoch, and the (id, up_from_epoch) of each daemon that is up in it."""
    page = context.read_current("/v1/daemons?up=true")
    return page["epoch"], {(item["id"], item["up_from_epoch"]) for item in page["items"]}


def request_barrier(context, epoch=None):
    """Records a barrier for `epoch`, by default the current one, and returns its HTTP status."""
    current_epoch, previous_boots = read_boots(context)
    epoch = epoch or current_epoch
    target = f"/v1/barrier?epoch={epoch}&timeout_ms={BARRIER_TIMEOUT_MS}"
    start_time = get_time()
    http_status, answer = context.send_request(context.choose_member(), "GET", target)
    end_time = get_time()
    context.record_event(
        "restored_barrier",
        start_time=start_time,
        time=end_time,
        epoch=epoch,
        http_status=http_status,
        is_reached=bool(answer.get("reached")),
        up_daemon_ids=[daemon_id for daemon_id, _ in previous_boots & read_boots(context)[1]],
    )
    return http_status
