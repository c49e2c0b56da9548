"""The promises of a restore, and of a hold of the feed, after which subscribers also lack some epochs.

A `restore` event is recorded before any member starts again. Its `stop_time` follows the stop of the last member,
`epoch` is the first of the new history, and `source_epoch` that of the backup, the survivor or the newer cache.
`backup_start_time` precedes the backup, and is 0 for another source. `survivor_id` is None unless that is a survivor.

A `restored_barrier` is the answer to a barrier for `epoch`, with the `up_daemon_ids` that were up before and after it.

A `hold` has the `epoch` that added a record on which the canary aborts, and the `repair_epoch` that removed it.
"""

import bisect
import collections
from types import SimpleNamespace

from faults.checker.availability_checks import QUORUM_TIMEOUT_S, measure_restart, select_events
from faults.checker.freshness_checks import MAX_AGE_S
from faults.checker.library_checks import find_next_sample, group_samples
from faults.checker.records import CLIENT_PREFIX, MapHasher


def find_restore(history, epoch):
    """Returns the restore that started the history with `epoch`, or None for the first history."""
    restores = history.get_events("restore")
    index = bisect.bisect(restores, epoch, key=lambda restore: restore.epoch)
    return restores[index - 1] if index else None


def collect_kept_names(history, epoch, backup_start_time=0):
    """Returns the permanent records that `epoch` must have, or a backup of it that began at `backup_start_time`."""
    restore = find_restore(history, epoch)
    names = {
        record.name
        for record in history.get_events("permanent_record")
        if find_restore(history, record.epoch) is restore and (record.epoch <= epoch or record.time < backup_start_time)
    }
    if restore and restore.source_epoch < restore.epoch:
        names |= collect_kept_names(history, restore.source_epoch, restore.backup_start_time)
    return names


def check_restores_reuse_no_number(history):
    """A new history starts above every epoch and `log_index` that a client had seen, and applies commands above it."""
    observations = history.epoch_observations + history.get_events("sample") + history.get_events("restore")
    for restore in history.get_events("restore"):
        last_epoch = max((event.epoch for event in observations if event.time < restore.time), default=0)
        yield restore.epoch > last_epoch, (restore, "must start above epoch", last_epoch)
        last_index = max((item.log_index for item in select_events(history.final_attempts, 0, restore.time)), default=0)
        for attempt in history.acknowledgements:
            if history.commands[attempt.request_id].time > restore.stop_time:
                is_new = attempt.epoch > restore.epoch and attempt.log_index > last_index
                yield is_new, (attempt, "must follow log_index", last_index, "and", restore)


def check_one_hash_across_restores(history):
    """Each epoch number has one hash in all histories, which is that of the records that each subscriber holds."""
    hashes = {}
    hashers = collections.defaultdict(MapHasher)
    for update in history.get_events("update"):
        if update.kind == "snapshot":
            hashers[update.subscriber] = MapHasher()
        hasher = hashers[update.subscriber]
        hasher.apply_writes(history.contents[update.contents_id])
        yield hasher.compute_hash(update.epoch) == update.hash, (update, "has records with another hash")
    samples = history.get_events("sample")
    saved_maps = [SimpleNamespace(**sample.saved_map) for sample in samples]
    for event in history.get_events("update") + history.served_reads + samples + saved_maps:
        if event.epoch:
            yield hashes.setdefault(event.epoch, event.hash) == event.hash, (event, "differs from", hashes[event.epoch])


def check_discarded_history_is_stale(history):
    """From 3 s after the members stopped, whoever reports fresh has an epoch of the new history."""
    claims = history.get_events("readiness") + history.get_events("relay_claim") + history.get_events("sample")
    for restore in history.get_events("restore"):
        for claim in claims:
            if not claim.stale and claim.start_time > restore.stop_time + MAX_AGE_S:
                yield claim.epoch >= restore.epoch, (claim, "is fresh after", restore)


def check_restores_keep_their_source(history):
    """Every snapshot has each record that was acknowledged in its history, or that the restores' sources had.

    A survivor's store has every epoch that the survivor had served.
    """
    for update in history.get_events("update"):
        if update.kind == "snapshot" and find_restore(history, update.epoch):
            names = {key.removeprefix(CLIENT_PREFIX) for key, _ in history.contents[update.contents_id]}
            expected = collect_kept_names(history, update.epoch)
            yield expected and expected <= names, (update, "lacks", sorted(expected - names))
    for restore in history.get_events("restore"):
        for read in select_events(history.served_reads, 0, restore.stop_time):
            if read.member_id == restore.survivor_id:
                yield read.epoch <= restore.source_epoch, (read, "is not in the source of", restore)


def check_quorum_after_restore(history):
    """A restored cluster applies a new command within 30 s."""
    for restore in history.get_events("restore"):
        duration_s = measure_restart(history, restore)
        yield duration_s <= QUORUM_TIMEOUT_S, ("the first command after", restore, "took", duration_s, "s")


def check_barriers_hold_across_restores(history):
    """After a barrier is reached, an up daemon's get_map() has no older epoch, such as one of the discarded history."""
    samples_by_daemon = group_samples(history, "daemon_id")
    for barrier in history.get_events("restored_barrier"):
        for daemon_id in barrier.up_daemon_ids if barrier.is_reached else ():
            if sample := find_next_sample(samples_by_daemon[daemon_id], barrier.time):
                yield sample.epoch >= barrier.epoch, (sample, "follows", barrier)


def check_discarded_epochs_fail_barriers(history):
    """A barrier fails for an epoch that a restore has discarded, although every daemon holds a greater number."""
    for barrier in history.get_events("restored_barrier"):
        has_verdict = barrier.is_reached or barrier.http_status in (200, 410, 504)
        for restore in select_events(history.get_events("restore"), 0, barrier.start_time):
            if has_verdict and restore.source_epoch < barrier.epoch < restore.epoch:
                yield not barrier.is_reached and barrier.http_status == 410, (barrier, "was accepted after", restore)


def check_held_epochs_reach_nobody(history):
    """No subscriber gets an epoch with a record on which its code aborts, live or from a relay's history."""
    events = history.get_events("update") + history.get_events("sample")
    for hold in history.get_events("hold"):
        held_epochs = range(hold.epoch, hold.repair_epoch)
        for event in events:
            epochs = [event.epoch, *getattr(event, "callback_epochs", ())]
            yield not any(epoch in held_epochs for epoch in epochs), (event, "has an epoch of", hold)
