#include "replica/forwarder.h"

#include <fmt/format.h>

namespace clustermap::replica {
namespace {

using std::chrono::milliseconds;

constexpr Duration kScanInterval = milliseconds(5);
constexpr Duration kDeclinedRetryInterval = milliseconds(10);
constexpr Duration kUnansweredRetryInterval = milliseconds(500);
// The leader declines with `unavailable` while it probes the voters' disks. The command then needs a second fsync.
constexpr Duration kDiskProbeTimeout = milliseconds(4000);
// Added to Settings::result_timeout, so that a caller normally sees the result `timeout` and not `unknown`.
constexpr Duration kReplyTimeoutMargin = milliseconds(3000);
constexpr size_t kMaxSubmitBytes = 32 << 20;
constexpr size_t kMaxPendingBytes = 128 << 20;
constexpr size_t kPriorityReserveBytes = 32 << 20;
constexpr size_t kSubmissionOverheadBytes = 1024;

// Without a request id, a second attempt could apply a command twice.
bool is_repeatable(const pb::Forward& forward) {
  return std::ranges::none_of(forward.submit().commands(),
                              [](const pb::Command& command) { return command.request_id().empty(); });
}

// Fences, revocations, the controller's commands and cluster operations may use the reserve.
size_t get_max_pending_bytes(const pb::ReplicaRequest::Submit& submit) {
  const auto is_priority = [](const pb::Command& command) {
    return command.is_priority() || command.kind() != pb::Command::MAP;
  };
  if (submit.single_epoch()) return kMaxPendingBytes + 2 * kPriorityReserveBytes;
  return kMaxPendingBytes + (std::ranges::all_of(submit.commands(), is_priority) ? kPriorityReserveBytes : 0);
}

// The answer to a removal, which is submitted alone, may also wait for its configuration.
int get_commit_count(const pb::Forward& forward) {
  const auto& commands = forward.submit().commands();
  return commands.size() == 1 && commands[0].kind() == pb::Command::REMOVE_MEMBER ? 2 : 1;
}

// Also true if the leader has declined the attempt.
bool is_refusal(const pb::ForwardReply& reply) {
  return std::ranges::all_of(reply.reply().answers(), &pb::SubmitAnswer::has_refused);
}

}  // namespace

pb::CommandError make_no_quorum_error(MemberId member_id) {
  return make_error(ErrorCode::kNoQuorum,
                    fmt::format("member {} is not in contact with a leader that has a quorum", member_id));
}

void Forwarder::add_submission(pb::ReplicaRequest::Submit submit, SubmitHandler on_reply) {
  const auto position = submissions_.emplace_hint(submissions_.end(), ++last_attempt_, Submission());
  Submission& submission = position->second;
  submission.size_bytes = submit.ByteSizeLong() + kSubmissionOverheadBytes;
  submission.on_reply = std::move(on_reply);
  submission.start_time = context_.now;
  *submission.message.mutable_forward()->mutable_submit() = std::move(submit);
  submission_bytes_ += submission.size_bytes;
}

std::optional<pb::CommandError> Forwarder::find_reason_to_fail(const Submission& submission, MemberId leader_id,
                                                               Duration last_leader_time) const {
  const Duration age = context_.now - submission.start_time;
  if (submission.size_bytes > kMaxSubmitBytes) {
    return make_error(ErrorCode::kTooLarge, fmt::format("the submitted commands have {} bytes, and the limit is {}",
                                                        submission.size_bytes, kMaxSubmitBytes));
  }
  const pb::Forward& forward = submission.message.forward();
  if (forward.attempt() == 0 && submission_bytes_ > get_max_pending_bytes(forward.submit())) {
    return make_error(ErrorCode::kOverloaded,
                      fmt::format("{} bytes of commands wait for the leader", submission_bytes_));
  }
  if (leader_id == 0 && context_.now - last_leader_time >= kElectionWaitTimeout) {
    return make_no_quorum_error(context_.member_id);
  }
  if (!submission.is_in_flight && !has_open_attempt(submission) && age >= submission.decline_timeout &&
      (leader_id == 0 || submission.decline_reason)) {
    return submission.decline_reason.value_or(make_no_quorum_error(context_.member_id));
  }
  if (age >=
      context_.settings.result_timeout + kReplyTimeoutMargin + context_.slow_disk_margin * get_commit_count(forward)) {
    return make_error(ErrorCode::kTimeout,
                      fmt::format("the leader sent no result within {} ms", age / milliseconds(1)));
  }
  return std::nullopt;
}

void Forwarder::send_submissions(MemberId leader_id, Duration last_leader_time) {
  if (context_.now >= next_scan_time_) {
    next_scan_time_ = context_.now + kScanInterval;
    last_visited_attempt_ = 0;
  }
  const uint64_t last_attempt = last_attempt_;
  auto next = submissions_.upper_bound(last_visited_attempt_);
  while (next != submissions_.end() && next->first <= last_attempt) {
    const auto position = next++;
    const Submission& submission = position->second;
    const pb::Forward& forward = submission.message.forward();
    const bool is_due =
        context_.now >= submission.next_attempt_time || forward.ballot() != context_.core.get_elected_ballot();
    if (const auto error = find_reason_to_fail(submission, leader_id, last_leader_time)) {
      fail_submission(position, *error);
    } else if (leader_id != 0 && is_due && (!submission.is_in_flight || is_repeatable(forward))) {
      send_attempt(position, leader_id);
    }
  }
  last_visited_attempt_ = last_attempt_;
}

bool Forwarder::has_open_attempt(const Submission& submission) const {
  return std::ranges::any_of(submission.superseded_attempts,
                             [this](uint64_t attempt) { return open_attempts_.contains(attempt); });
}

bool Forwarder::has_open_attempt(const Submission& submission, size_t index) const {
  return std::ranges::any_of(submission.superseded_attempts, [&](uint64_t attempt) {
    const auto open = open_attempts_.find(attempt);
    return open != open_attempts_.end() && (index >= open->second.size() || !open->second[index]);
  });
}

void Forwarder::record_refusals(const pb::ForwardReply& reply) {
  if (is_refusal(reply)) open_attempts_.erase(reply.attempt());
  const auto open = open_attempts_.find(reply.attempt());
  if (open == open_attempts_.end()) return;
  for (const pb::SubmitAnswer& answer : reply.reply().answers()) open->second.push_back(answer.has_refused());
}

void Forwarder::send_attempt(Submissions::iterator position, MemberId leader_id) {
  auto map_node = submissions_.extract(position);
  map_node.key() = ++last_attempt_;
  Submission& submission = submissions_.insert(submissions_.end(), std::move(map_node))->second;
  if (std::exchange(submission.is_in_flight, true)) {
    open_attempts_.try_emplace(submission.superseded_attempts.emplace_back(submission.message.forward().attempt()));
  }
  submission.next_attempt_time =
      context_.now + std::max(kUnansweredRetryInterval, context_.now - submission.start_time);
  pb::Forward& forward = *submission.message.mutable_forward();
  forward.set_ballot(context_.core.get_elected_ballot());
  forward.set_session(session_);
  forward.set_attempt(last_attempt_);
  forward.set_waited_ms(static_cast<uint32_t>((context_.now - submission.start_time) / milliseconds(1)));
  sender_(leader_id, submission.message);
}

void Forwarder::deliver_replies() {
  for (pb::ForwardReply& reply : std::exchange(replies_, {})) {
    if (reply.session() != session_) continue;
    record_refusals(reply);
    const auto position = submissions_.find(reply.attempt());
    if (position == submissions_.end()) continue;
    Submission& submission = position->second;
    submission.is_in_flight = false;
    if (reply.has_reply()) {
      finish_submission(position, std::move(*reply.mutable_reply()));
    } else {
      submission.decline_reason = reply.declined();
      if (reply.declined().code() == ErrorCode::kUnavailable)
        submission.decline_timeout = kDiskProbeTimeout + context_.slow_disk_margin;
      submission.next_attempt_time = context_.now + kDeclinedRetryInterval;
    }
  }
}

void Forwarder::fail_submission(Submissions::iterator position, const pb::CommandError& error) {
  pb::ReplicaEvent::SubmitReply reply;
  const int command_count = position->second.message.forward().submit().commands_size();
  while (reply.answers_size() < command_count) *reply.add_answers()->mutable_refused() = error;
  finish_submission(position, std::move(reply));
}

void Forwarder::finish_submission(Submissions::iterator position, pb::ReplicaEvent::SubmitReply reply) {
  const auto map_node = submissions_.extract(position);
  const Submission& submission = map_node.mapped();
  submission_bytes_ -= submission.size_bytes;
  if (submission.is_in_flight || has_open_attempt(submission)) {
    for (int index = 0; index < reply.answers_size(); ++index) {
      if (!submission.is_in_flight && !has_open_attempt(submission, index)) continue;
      pb::SubmitAnswer& answer = *reply.mutable_answers(index);
      if (!answer.has_refused() || answer.refused().code() == ErrorCode::kRequestIdReused) continue;
      pb::CommandError error = std::move(*answer.mutable_refused());
      error.set_retryable(true);
      *answer.mutable_unknown() = std::move(error);
    }
  }
  for (const uint64_t attempt : submission.superseded_attempts) open_attempts_.erase(attempt);
  submission.on_reply(std::move(reply));
}

}  // namespace clustermap::replica
