#!/usr/bin/python3
"""Plants one bug at a time in a copy of the source tree and reports the first simulation seed that catches it."""

import argparse
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]
SHARD_SEED_COUNT = 25

# Name: (file under src/, correct text, faulty text).
BUGS = {
    "follower_acknowledges_before_fsync": (
        "paxos/follower.cc", "std::min(match_index_, context_.acceptor.get_durable_index())", "match_index_"),
    "leader_counts_itself_before_fsync": (
        "paxos/leader.cc", "context_.acceptor.get_durable_index()", "context_.get_log().get_last_index()"),
    "replaced_entries_count_as_synced": (
        "paxos/acceptor.cc", "durable_.last_index = std::min(durable_.last_index, written_index_);", ""),
    "phase_one_ignores_accepted_values": (
        "paxos/election.cc", "!is_ahead(vote->second, log.get_last_position())", "(log.get_last_index(), true)"),
    "longest_log_wins_regardless_of_ballot": (
        "paxos/log.cc", "std::pair(left.ballot(), left.index()) > std::pair(right.ballot(), right.index())",
        "left.index() > right.index()"),
    "leader_commits_entries_of_an_earlier_ballot": ("paxos/leader.cc", "if (chosen_index >= first_index_) ", ""),
    "messages_of_an_earlier_ballot_are_accepted": (
        "paxos/core.cc", "if (message.promised_ballot() == get_ballot()) dispatch", "dispatch"),
    "follower_commits_beyond_the_matched_prefix": (
        "paxos/follower.cc", "(match_index_, message", "(context_.get_log().get_last_index(), message"),
    "recovery_adopts_only_the_chosen_prefix": (
        "paxos/recovery.cc", "message.last_position()", "message.commit_position()"),
    "recovery_counts_the_recovering_member": (
        "paxos/recovery.cc", "reply != nullptr && reply->is_voting",
        "member_id == context_.member_id || (reply != nullptr && reply->is_voting)"),
    "votes_of_an_earlier_incarnation_stay_valid": ("paxos/core.cc", "void_votes(mark.member_id());", ""),
    "abandoned_incarnation_hides_a_rollback": (
        "paxos/acceptor.cc", "if (!has_finished_full_round_) return false;", ""),
    "leader_answers_reads_without_a_majority": ("paxos/leader.cc", "if (!is_confirmed) return;", ""),
    "new_leader_reads_at_its_old_commit_index": (
        "paxos/leader.cc", "min_read_index_(first_index_)", "min_read_index_(0)"),
    "leader_without_a_majority_never_steps_down": ("paxos/core.cc", "leader->must_step_down()", "false"),
    "one_report_decides_a_result": ("replica/result_tally.cc", "std::min<size_t>(2, majority_size)", "1"),
    "unanswered_command_is_reported_as_refused": (
        "replica/forwarder.cc", "*answer.mutable_unknown() = std::move(error)", "*answer.mutable_refused() = error"),
    "read_does_not_wait_for_the_seal": ("replica/seal_announcer.cc", "store.has_unsealed_writes()", "false"),
    # The steps of docs/result-agreement.md.
    "step_1_follower_accepts_another_result": (
        "replica/command_runner.cc", "return to_view(chain_hash) == claim_.chain_hash;", "return true;"),
    "step_1_leader_accepts_its_own_prediction": (
        "replica/result_proposer.cc", "(first_unconfirmed_index - 1)", "(kUnproposedIndex)"),
    "step_1_former_leader_verifies_its_own_entries": (
        "paxos/core.cc", "context_.acceptor.drop_tentative_entries();", ""),
    "step_2_messages_show_tentative_entries": (
        "paxos/acceptor.cc", "mutable_last_position() = log_.get_last_position()",
        "mutable_last_position() = get_proposed_position()"),
    "step_3_promise_keeps_tentative_entries": (
        "paxos/acceptor.cc", "set_promised_ballot(ballot);\n  drop_tentative_entries();",
        "set_promised_ballot(ballot);\n"
        "if (get_proposer_id(ballot) == state_.mark().member_id()) drop_tentative_entries();"),
    "step_4_prediction_is_replaced_within_its_ballot": (
        "paxos/core.cc", "if (get_state() == State::kLeader) start_phase_one();",
        "context_.acceptor.drop_tentative_entries();\n state_.emplace<Leader>(context_, read_tracker_);"),
    "step_5_renewal_continues_after_another_leader": (
        "paxos/core.cc", "if (!has_own_log) context_.elected_ballot = get_ballot();", ""),
    "step_6_dropped_commands_are_not_proposed_again": ("replica/proposer.cc", "if (is_dropped)", "if (false)"),
    "step_7_follower_learns_from_unsynced_votes": (
        "paxos/follower.cc", "share_vote(durable_index);", "share_vote(match_index_);"),
    "step_7_follower_assumes_the_vote_of_the_leader": (
        "paxos/follower.cc", "return durable_indexes_[voter_id];",
        "return voter_id == get_proposer_id() ? match_index_ : durable_indexes_[voter_id];"),
    "step_7_follower_learns_entries_of_an_earlier_ballot": (
        "paxos/follower.cc", " && commit_position.ballot() == context_.acceptor.get_promised_ballot()", ""),
    "step_7_follower_keeps_the_votes_of_an_earlier_incarnation": (
        "paxos/follower.h", "durable_indexes_.erase(peer_id);", ""),
    "step_8_read_ignores_the_votes_of_followers": (
        "paxos/leader.cc", "min_read_index_ = std::max(min_read_index_, progress.durable_index);", ""),
    "step_8_read_ignores_votes_before_a_restart": (
        "paxos/leader.cc", "min_read_index_ = context_.acceptor.get_proposed_position().index();", ""),
}
# The same, for `simulate --feed`.
FEED_BUGS = {
    "confirmation_ignores_the_age": (
        "feed/freshness.cc", "TimePoint(Duration(confirmation.nonce)) - confirmation.age;",
        "TimePoint(Duration(confirmation.nonce));"),
    "confirmation_counts_from_the_latest_request": (
        "feed/freshness.cc", "confirmation.nonce)) - confirmation.age", "last_nonce_)) - confirmation.age"),
    "confirmation_does_not_wait_for_its_epoch": (
        "feed/freshness.cc", "pending.hash.empty() ? pending.epoch <= epoch :", "pending.epoch > epoch ? true :"),
    "confirmation_of_a_lower_epoch_counts": (
        "feed/freshness.cc", "pending.hash.empty() ? pending.epoch <= epoch :", "pending.epoch < epoch ? true :"),
    "standby_confirms_an_epoch_that_is_not_held": (
        "feed/subscriber.cc", "standby_->get_confirmation_time());", "standby_->get_relay_confirmation_time());"),
    "switch_resumes_without_an_epoch": (
        "feed/subscriber_failover.cc", "set_epoch(get_held().epoch)", "set_epoch(0)"),
    "snapshot_keeps_the_confirmation": ("feed/freshness.h", "{ confirmation_time_ = kNeverConfirmed; }", "{}"),
    "staleness_has_no_timer": (
        "feed/subscriber.cc", "if (!status_.is_stale) time = std::min(time, confirmation_time_ + kMaxFreshAge);", ""),
    "subscriber_never_repeats_its_request": (
        "feed/subscriber_link.cc", "if (!needs_barrier(barrier_time)) return time;",
        "if (!needs_barrier(barrier_time)) return TimePoint::max();"),
    "relay_reports_no_age": (
        "feed/publisher/frame_source.cc", "microseconds>(age).count()", "microseconds>(0 * age).count()"),
    "fence_does_not_disconnect": (
        "feed/publisher/publisher.cc", "enforce_access(index_.find_affected(write.key()))", "(void)write"),
}


def find_failure(program: list[str], seed_count: int, job_count: int) -> str | None:
    """Returns the report of the lowest failing seed."""

    def run_shard(first_seed: int) -> str | None:
        command = [*program, f"--first-seed={first_seed}", f"--seed-count={SHARD_SEED_COUNT}"]
        process = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=False)
        if process.returncode == 0:
            return None
        return process.stdout.strip() or f"a seed from {first_seed} ended with status {process.returncode}"

    with ThreadPoolExecutor(job_count) as executor:
        failure = next(filter(None, executor.map(run_shard, range(1, seed_count + 1, SHARD_SEED_COUNT))), None)
        executor.shutdown(cancel_futures=True)
    return failure


def find_unit_test_failure(build_directory: Path) -> str | None:
    """For the bugs whose order of events is too rare for the random simulation."""
    subprocess.run(["ninja", "--quiet", "paxos_test"], cwd=build_directory, check=True)
    output = subprocess.run([build_directory / "test-bin/paxos_test"], stdout=subprocess.PIPE, text=True, check=False)
    failed_lines = [line for line in output.stdout.splitlines() if line.startswith("[  FAILED  ]")]
    return f"no seed failed, but a unit test did: {failed_lines[0]}" if failed_lines else None


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", default=[*BUGS, *FEED_BUGS], help="the bugs to plant; default: all")
    parser.add_argument("--seed-count", type=int, default=20000)
    parser.add_argument("--job-count", type=int, default=8)
    options = parser.parse_args()
    missed_count = 0
    with tempfile.TemporaryDirectory() as temporary_directory:
        source_directory = Path(temporary_directory) / "source"
        shutil.copytree(REPOSITORY_DIRECTORY, source_directory, ignore=lambda directory, _: (
            ["build", ".git"] if directory == str(REPOSITORY_DIRECTORY) else []))
        build_directory = source_directory / "build/release"
        subprocess.run(["cmake", "--preset=release", "-DCMAKE_CXX_FLAGS=-w"],
                       cwd=source_directory, stdout=subprocess.DEVNULL, check=True)
        for name in options.names:
            relative_path, correct_text, faulty_text = (BUGS | FEED_BUGS)[name]
            source_file = source_directory / "src" / relative_path
            source = source_file.read_text()
            assert source.count(correct_text) == 1, f"{relative_path} must contain {correct_text!r} exactly once"
            source_file.write_text(source.replace(correct_text, faulty_text))
            subprocess.run(["ninja", "--quiet", "simulate"], cwd=build_directory, check=True)
            program = [str(build_directory / "test-bin/simulate"), *(["--feed"] if name in FEED_BUGS else [])]
            failure = find_failure(program, options.seed_count, options.job_count)
            if failure is None and relative_path.startswith("paxos/") and not name.startswith("step_"):
                failure = find_unit_test_failure(build_directory)
            print(f"{name}: {failure or 'NOT CAUGHT'}", flush=True)
            missed_count += failure is None
            source_file.write_text(source)
    return 1 if missed_count else 0


if __name__ == "__main__":
    sys.exit(main())
