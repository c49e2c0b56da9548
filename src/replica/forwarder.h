#pragma once

#include <map>

#include "replica/context.h"

namespace clustermap::replica {

// A request waits this long for an election to finish before it gets the error `no_quorum`.
inline constexpr Duration kElectionWaitTimeout = std::chrono::seconds(1);

pb::CommandError make_no_quorum_error(MemberId member_id);

using SubmitHandler = std::function<void(pb::ReplicaEvent::SubmitReply reply)>;

// Takes the commands that this member's roles submit to the leader, again after a change of leader or a lost message,
// and answers within a bounded time. A command is `refused` only if every attempt is known to have failed.
class Forwarder {
 public:
  using Sender = std::function<void(MemberId leader_id, const pb::PeerMessage& message)>;

  Forwarder(const Context& context, uint64_t session, Sender sender)
      : context_(context), session_(session), sender_(std::move(sender)) {}

  void add_submission(pb::ReplicaRequest::Submit submit, SubmitHandler on_reply);
  void add_reply(pb::ForwardReply reply) { replies_.push_back(std::move(reply)); }
  // Sends what is due and answers what has expired. `leader_id` is 0 if there has been no leader since
  // `last_leader_time`.
  void send_submissions(MemberId leader_id, Duration last_leader_time);
  // Calls the handlers for the added replies.
  void deliver_replies();
  bool is_idle() const { return submissions_.empty(); }

 private:
  struct Submission {
    pb::PeerMessage message;
    SubmitHandler on_reply;
    size_t size_bytes = 0;
    Duration start_time{};
    Duration next_attempt_time{};
    bool is_in_flight = false;
    Duration decline_timeout = kElectionWaitTimeout;  // The age from which a declined submission is refused.
    std::vector<uint64_t> superseded_attempts;        // Each was in flight when the next was sent.
    std::optional<pb::CommandError> decline_reason;
  };
  using Submissions = std::map<uint64_t, Submission>;  // By the number of the latest attempt.

  std::optional<pb::CommandError> find_reason_to_fail(const Submission& submission, MemberId leader_id,
                                                      Duration last_leader_time) const;
  // Whether an attempt before the latest may have entered the log.
  bool has_open_attempt(const Submission& submission) const;
  // The same for the command at `index` of the submission.
  bool has_open_attempt(const Submission& submission, size_t index) const;
  void record_refusals(const pb::ForwardReply& reply);
  void send_attempt(Submissions::iterator position, MemberId leader_id);
  void fail_submission(Submissions::iterator position, const pb::CommandError& error);
  void finish_submission(Submissions::iterator position, pb::ReplicaEvent::SubmitReply reply);

  const Context& context_;
  uint64_t session_;
  Sender sender_;
  Submissions submissions_;
  // The superseded attempts that no leader has refused entirely. After a reply, each has whether a command was refused.
  std::map<uint64_t, std::vector<bool>> open_attempts_;
  size_t submission_bytes_ = 0;
  uint64_t last_attempt_ = 0;
  uint64_t last_visited_attempt_ = 0;
  Duration next_scan_time_{};
  std::vector<pb::ForwardReply> replies_;
};

}  // namespace clustermap::replica
