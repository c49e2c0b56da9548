"""The promises of libclustermap, in both deployments. A `sample` is what a process read from it at one moment."""

import bisect
import collections
from signal import SIGTERM
from types import SimpleNamespace

from faults.checker.history import find_value
from faults.checker.records import FENCED_ADDRESSES, MARKER_DAEMON_ID, WEIGHT_UNITS_PER_TIB


def group_samples(history, field):
    groups = collections.defaultdict(list)
    for sample in history.get_events("sample"):
        groups[getattr(sample, field)].append(sample)
    return groups


def check_library_maps_match_their_epoch(history):
    """The newest map, and one that was saved up to 10 s before, have the hash and the records of their epochs."""
    hashes = {epoch: delta.hash for epoch, delta in history.deltas.items()}
    last_epoch = max(hashes, default=0)
    for sample in history.get_events("sample"):
        for view in (sample, SimpleNamespace(**sample.saved_map)):
            if 0 < view.epoch <= last_epoch:
                expected = (
                    hashes[view.epoch],
                    find_value(history.weight_changes[MARKER_DAEMON_ID], view.epoch),
                    [
                        index
                        for index, address in enumerate(FENCED_ADDRESSES)
                        if find_value(history.address_fence_changes[address], view.epoch)
                    ],
                )
                weight = view.marker_weight and round(view.marker_weight * WEIGHT_UNITS_PER_TIB)
                yield (view.hash, weight, view.fenced_indexes) == expected, (sample, "must have", expected)


def check_library_epochs_increase(history):
    """get_map() never goes back, and on_epoch increases strictly. A restarted process has no map or a later one."""
    for samples in group_samples(history, "source").values():
        last_epoch = 0
        map_epochs = collections.Counter()
        callback_epochs = collections.Counter()
        for sample in samples:
            has_no_map = sample.epoch == map_epochs[sample.instance_id] == 0
            yield has_no_map or sample.epoch >= last_epoch, (sample, "follows epoch", last_epoch)
            last_epoch = max(last_epoch, sample.epoch)
            map_epochs[sample.instance_id] = sample.epoch
            for epoch in sample.callback_epochs:
                yield epoch > callback_epochs[sample.instance_id], (sample, "repeats an epoch in on_epoch")
                callback_epochs[sample.instance_id] = epoch


def check_library_subscribers_catch_up(history):
    """A subscriber with a valid key is never denied. After the faults it is fresh, and attached to its host's agent."""
    samples_by_name = group_samples(history, "source")
    for end in history.get_events("host_end"):
        for name in end.names:
            samples = samples_by_name[name]
            yield not any(sample.is_denied for sample in samples), (name, "was denied")
            has_caught_up = any(
                sample.epoch >= end.epoch and not sample.stale and sample.uses_agent == end.has_agent
                for sample in samples
            )
            yield has_caught_up, (name, "ends with", samples[-1:], "at", end)


def check_library_fences_hold(history):
    """A fenced process is told so and never reads the fence's epoch. One that starts after its fence is never fresh."""
    samples_by_instance = group_samples(history, "instance_id")
    for fence in history.get_events("library_fence"):
        samples = samples_by_instance[fence.instance_id]
        yield any(sample.is_denied for sample in samples), (fence, "was never denied")
        for sample in samples:
            yield sample.epoch < fence.epoch, (sample, "has the epoch of", fence)
            if fence.precedes_start:
                yield sample.stale, (sample, "was admitted after", fence)


def find_next_sample(samples, time):
    """Returns the first of one reader's `samples` that began after `time`, or None if the reader restarted then."""
    index = bisect.bisect(samples, time, key=lambda sample: sample.start_time)
    is_same_process = 0 < index < len(samples) and samples[index].instance_id == samples[index - 1].instance_id
    return samples[index] if is_same_process else None


def check_library_barriers_hold(history):
    """After a barrier is reached, get_map() of an up daemon returns no older epoch, even if the daemon was paused."""
    for daemon_id, samples in group_samples(history, "daemon_id").items():
        changes = history.daemon_changes[daemon_id]
        for barrier in history.get_events("barrier"):
            is_up = find_value(changes, barrier.epoch) and find_value(changes, barrier.answer_epoch)
            if is_up and (sample := find_next_sample(samples, barrier.time)):
                yield sample.epoch >= barrier.epoch, (sample, "follows", barrier)


def check_agents_and_readers_never_crash(history):
    """Each process runs until the test ends it. An agent exits with 0 on SIGTERM."""
    for event in history.get_events("process_exit"):
        yield event.status == (0 if event.signal == SIGTERM else -event.signal), (event, "has another status")
