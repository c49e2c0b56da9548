#include "gateway/commands/submitter.h"

#include "gateway/responses.h"

namespace clustermap::gateway {
namespace {

constexpr size_t kMaxBatchCommands = 256;
constexpr size_t kMaxBatchBytes = 1 << 20;

pb::SubmitAnswer make_no_quorum_answer() {
  const Error error = make_no_quorum_error();
  pb::SubmitAnswer answer;
  answer.mutable_refused()->set_code(get_name(error.code));
  answer.mutable_refused()->set_message(error.message);
  return answer;
}

// The answer for each command of a Submit that has no SubmitReply.
pb::SubmitAnswer make_failure_answer(const pb::CommandError& error) {
  if (error.code() == ErrorCode::kNotConnected) return make_no_quorum_answer();
  pb::SubmitAnswer answer;
  *answer.mutable_unknown() = error;
  return answer;
}

}  // namespace

void Submitter::submit_command(pb::Command command, AnswerHandler on_answer) {
  if (submissions_.empty()) loop_.post([this] { quorum_gate_.wait_for_election([this] { flush_submissions(); }); });
  std::deque<Submission>& flow = submissions_[{!command.is_priority(), command.principal()}];
  flow.push_back({std::move(command), std::move(on_answer)});
}

void Submitter::flush_submissions() {
  for (auto& [key, flow] : std::exchange(submissions_, {})) {
    while (replica_.get_status().quorum() && !flow.empty()) send_batch(flow);
    for (const Submission& submission : flow) submission.on_answer(make_no_quorum_answer());
  }
}

void Submitter::send_batch(std::deque<Submission>& flow) {
  pb::ReplicaRequest request;
  std::vector<AnswerHandler> handlers;
  for (size_t size = 0; !flow.empty() && handlers.size() < kMaxBatchCommands && size < kMaxBatchBytes;) {
    size += flow.front().command.body().size();
    *request.mutable_submit()->add_commands() = std::move(flow.front().command);
    handlers.push_back(std::move(flow.front().on_answer));
    flow.pop_front();
  }
  replica_.send_request(std::move(request), [handlers = std::move(handlers)](const pb::ReplicaEvent& reply) {
    const auto& answers = reply.submit_reply().answers();
    for (int index = 0; index < std::ssize(handlers); ++index) {
      if (index < answers.size()) {
        handlers[index](answers[index]);
      } else {
        handlers[index](make_failure_answer(reply.error()));
      }
    }
  });
}

}  // namespace clustermap::gateway
