#pragma once

#include <deque>
#include <map>

#include "gateway/commands/quorum_gate.h"

namespace clustermap::gateway {

// Sends the commands of one event loop iteration to the replica together, or refuses them if there is no quorum.
class Submitter {
 public:
  using AnswerHandler = std::function<void(const pb::SubmitAnswer&)>;

  Submitter(net::EventLoop& loop, ReplicaClient& replica, QuorumGate& quorum_gate)
      : loop_(loop), replica_(replica), quorum_gate_(quorum_gate) {}

  // `on_answer` runs from the event loop, exactly once.
  void submit_command(pb::Command command, AnswerHandler on_answer);

 private:
  struct Submission {
    pb::Command command;
    AnswerHandler on_answer;
  };

  void flush_submissions();
  void send_batch(std::deque<Submission>& flow);

  net::EventLoop& loop_;
  ReplicaClient& replica_;
  QuorumGate& quorum_gate_;
  // A batch is answered as a whole, so it has the commands of one of the leader's flows. Priority flows sort first.
  std::map<std::pair<bool, std::string>, std::deque<Submission>> submissions_;
};

}  // namespace clustermap::gateway
