#include "replica/result_tally.h"

#include <spdlog/spdlog.h>

#include <set>

#include "base/evidence.h"

namespace clustermap::replica {
namespace {

constexpr size_t kHashBytes = std::tuple_size_v<Digest>;
// An activation checks the whole map, which takes seconds on a large one.
constexpr int kActivationTimeoutFactor = 12;
constexpr Duration kMaxDivergenceWait = std::chrono::milliseconds(250);

// True for a result that may describe the members that report it rather than the command: a crashed worker, or a binary
// that lacks the module's host interface.
bool needs_majority(const pb::Execution& execution) {
  // The searches spare the common outcomes from being parsed.
  if (execution.outcome().find(kSandboxFailure) == std::string::npos &&
      execution.outcome().find(get_name(ErrorCode::kUnsupportedModule)) == std::string::npos) {
    return false;
  }
  pb::Outcome outcome;
  decode_outcome(execution, outcome);
  return outcome.error().fault().kind() == kSandboxFailure || outcome.error().code() == ErrorCode::kUnsupportedModule;
}

bool has_failed_workers(const pb::Execution& execution) {
  if (!execution.imposed() && execution.outcome().find(kSandboxFailure) == std::string::npos) return false;
  pb::Outcome outcome;
  decode_outcome(execution, outcome);
  return is_worker_failure(outcome.error());
}

// True also while the time is unknown.
bool may_have_expired_evidence(const Context& context, CommandIndex index) {
  const abi::Claims evidence(context.sequencer.get_command(index).command->evidence());
  const std::vector<uint64_t> deadlines = evidence.list_numbers(abi::ClaimKind::kDeadline);
  if (deadlines.empty()) return false;
  const auto time_ms = context.clock.get_timestamp_ms(context.core.get_configuration());
  return !time_ms || *time_ms > static_cast<int64_t>(deadlines[0]);
}

}  // namespace

std::string_view ResultTally::Vote::get_chain_hash() const {
  return std::string_view(report->message.chain_hashes()).substr(position * kHashBytes, kHashBytes);
}

ResultTally::ResultTally(const Context& context)
    : context_(context),
      decided_index_(context.sequencer.get_installed_index()),
      inherited_index_(context.sequencer.get_accepted_index()),
      chain_hash_(context.sequencer.get_chain_hash()) {}

void ResultTally::add_report(MemberId member_id, pb::ResultReport report) {
  const CommandIndex first_index = report.first_command_index();
  const CommandIndex end_index =
      std::min(first_index + report.chain_hashes().size() / kHashBytes, context_.sequencer.get_accepted_index() + 1);
  if (end_index <= decided_index_ + 1) return;
  votes_.resize(std::max(votes_.size(), end_index - decided_index_ - 1));
  const auto shared_report = std::make_shared<Report>(std::move(report));
  for (CommandIndex index = std::max<CommandIndex>(first_index, decided_index_ + 1); index < end_index; ++index) {
    Votes& votes = votes_[index - decided_index_ - 1];
    auto* vote = std::ranges::find(votes, member_id, &Vote::member_id);
    if (vote == votes.end()) vote = &votes.emplace_back();
    *vote = {member_id, static_cast<int>(index - first_index), shared_report};
  }
}

pb::Execution* ResultTally::find_valid_execution(const Vote& vote, CommandIndex index,
                                                 const Digest& parent_hash) const {
  std::optional<pb::Results>& parsed = vote.report->parsed_executions;
  if (!parsed && !parsed.emplace().ParseFromString(vote.report->message.executions())) parsed->Clear();
  if (vote.position >= parsed->executions_size()) return nullptr;
  pb::Execution* execution = parsed->mutable_executions(vote.position);
  const uint64_t entry_hash = context_.sequencer.get_command(index).batch->entry_hash;
  return to_view(extend_chain_hash(parent_hash, entry_hash, *execution)) == vote.get_chain_hash() ? execution : nullptr;
}

std::optional<pb::Execution> ResultTally::predict_result(CommandIndex index, Digest& chain_hash) const {
  if (index <= inherited_index_ || is_deferred(index) || index > decided_index_ + votes_.size()) return std::nullopt;
  const Votes& votes = votes_[index - decided_index_ - 1];
  const auto* vote = std::ranges::find(votes, context_.member_id, &Vote::member_id);
  const pb::Execution* execution = vote == votes.end() ? nullptr : find_valid_execution(*vote, index, chain_hash);
  if (execution == nullptr || needs_majority(*execution)) return std::nullopt;
  vote->get_chain_hash().copy(chain_hash.data(), chain_hash.size());
  return *execution;
}

std::optional<pb::Execution> ResultTally::take_matching_execution() {
  const size_t majority_size = context_.get_majority_size();
  for (const Vote& vote : votes_.front()) {
    const size_t match_count = std::ranges::count(votes_.front(), vote.get_chain_hash(), &Vote::get_chain_hash);
    if (match_count < std::min<size_t>(2, majority_size)) continue;
    pb::Execution* execution = find_valid_execution(vote);
    if (execution == nullptr || (match_count < majority_size && needs_majority(*execution))) continue;
    std::optional decided = std::move(*execution);
    advance_decided_index(vote.get_chain_hash());
    return decided;
  }
  return std::nullopt;
}

bool ResultTally::is_divergent() const {
  const Votes& votes = votes_.front();
  if (votes.size() < context_.get_majority_size()) return false;
  size_t valid_count = 0;
  std::set<std::string_view> distinct_hashes;
  bool is_vote_missing = false;
  for (const pb::PaxosMember& member : context_.core.get_configuration().members()) {
    const auto* vote = std::ranges::find(votes, member.id(), &Vote::member_id);
    if (vote != votes.end() && find_valid_execution(*vote) != nullptr) {
      ++valid_count;
      distinct_hashes.insert(vote->get_chain_hash());
    } else if (context_.is_reachable(member.id()) && context_.members.get_status(member.id()).executes_commands()) {
      is_vote_missing = true;
    }
  }
  // One faulty replica cannot cause three different results, so a slow member need not delay the log for long.
  const bool is_wait_over =
      distinct_hashes.size() >= 3 && wait_start_time_ && context_.now - *wait_start_time_ >= kMaxDivergenceWait;
  return valid_count >= context_.get_majority_size() && (!is_vote_missing || is_wait_over);
}

bool ResultTally::is_deferred(CommandIndex index) const {
  return index <= last_deferred_index_ && context_.sequencer.get_command(index).command->kind() == pb::Command::MAP;
}

std::optional<pb::Execution> ResultTally::decide_next_result() {
  if (decided_index_ == context_.sequencer.get_accepted_index()) return std::nullopt;
  if (is_deferred(decided_index_ + 1)) return decide_rejection(make_deferral());
  std::optional<pb::Execution> execution = decide_by_reports();
  // Each further command may cost as much, so only the queue can keep them from delaying the valid ones without bound.
  if (execution && has_failed_workers(*execution) &&
      !failure_tokens_.try_take_tokens(1, TokenBucket::Clock::time_point(context_.now)))
    last_deferred_index_ = context_.sequencer.get_accepted_index();
  return execution;
}

std::optional<pb::Execution> ResultTally::decide_by_reports() {
  // The module compares the deadline with the time of the proposal, which an outage may have followed.
  if (decided_index_ < inherited_index_ && may_have_expired_evidence(context_, decided_index_ + 1)) {
    return impose_rejection(
        make_error(ErrorCode::kStaleEvidence, "the deadline of the command's check passed during a change of leader"));
  }
  if (!votes_.empty()) {
    if (auto execution = take_matching_execution()) return execution;
    if (is_divergent()) {
      return impose_rejection(make_fault(kDivergent, "no two replicas computed the same result for the command",
                                         context_.sequencer.get_active_module()));
    }
  }
  // After an imposed rejection, replicas recompute only once it is installed. Counting that wait against the next
  // command would make one timeout cause the next whenever commits are slow.
  if (context_.sequencer.get_installed_index() < decided_index_) return std::nullopt;
  if (!wait_start_time_) wait_start_time_ = context_.now;
  const pb::Command::Kind kind = context_.sequencer.get_command(decided_index_ + 1).command->kind();
  // An activation that an earlier leader proposed gets no more time than other commands, so it cannot delay a restart.
  const bool is_activation = kind == pb::Command::CONTINUE_MIGRATION ||
                             (kind == pb::Command::ACTIVATE_MODULE && decided_index_ >= inherited_index_);
  const Duration timeout = context_.settings.result_timeout * (is_activation ? kActivationTimeoutFactor : 1);
  if (context_.now - *wait_start_time_ < timeout) return std::nullopt;
  return impose_rejection(
      make_error(ErrorCode::kTimeout,
                 fmt::format("no two replicas reported a result within {} ms; send the command with a new request id",
                             timeout / std::chrono::milliseconds(1))));
}

pb::Execution ResultTally::impose_rejection(pb::CommandError error) {
  spdlog::warn("rejection_imposed command_index={} reason={}", decided_index_ + 1, error.message());
  return decide_rejection(std::move(error));
}

pb::Execution ResultTally::decide_rejection(pb::CommandError error) {
  pb::Execution execution = encode_rejection(std::move(error));
  execution.set_imposed(true);
  const uint64_t entry_hash = context_.sequencer.get_command(decided_index_ + 1).batch->entry_hash;
  advance_decided_index(to_view(extend_chain_hash(chain_hash_, entry_hash, execution)));
  return execution;
}

void ResultTally::advance_decided_index(std::string_view chain_hash) {
  chain_hash.copy(chain_hash_.data(), chain_hash_.size());
  ++decided_index_;
  if (!votes_.empty()) votes_.pop_front();
  wait_start_time_.reset();
}

}  // namespace clustermap::replica
