#include "gateway/submitter.h"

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
  submissions_.push_back({std::move(command), std::move(on_answer)});
}

void Submitter::flush_submissions() {
  while (replica_.get_status().quorum() && !submissions_.empty()) send_batch();
  for (; !submissions_.empty(); submissions_.pop_front()) submissions_.front().on_answer(make_no_quorum_answer());
}

void Submitter::send_batch() {
  pb::ReplicaRequest request;
  std::vector<AnswerHandler> handlers;
  for (size_t size = 0; !submissions_.empty() && handlers.size() < kMaxBatchCommands && size < kMaxBatchBytes;) {
    size += submissions_.front().command.body().size();
    *request.mutable_submit()->add_commands() = std::move(submissions_.front().command);
    handlers.push_back(std::move(submissions_.front().on_answer));
    submissions_.pop_front();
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
