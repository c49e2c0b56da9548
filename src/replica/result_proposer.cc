#include "replica/result_proposer.h"

#include <fmt/format.h>

namespace clustermap::replica {
namespace {

constexpr int kMaxEntryResults = 512;
// Sealed at once, whatever else waits, so that a delta fits in a frame.
constexpr size_t kMaxUnsealedBytes = 16 << 20;
// An epoch costs each replica a copy of the changed tree nodes, and every process of every member a wakeup. After one
// of many commands, the next waits in proportion, so the interval grows only above 5,000 commands per second.
constexpr uint64_t kMinCommandsToDeferSeal = 16;
constexpr Duration kSealDelayPerCommand = std::chrono::microseconds(200);
constexpr Duration kMaxSealDelay = std::chrono::milliseconds(25);

}  // namespace

bool needs_exact_epoch(const pb::Commands& entry, const pb::Command& command) {
  return entry.single_epoch() || command.traits().needs_exact_epoch();
}

ResultProposer::ResultProposer(const Context& context, std::optional<Misprediction> misprediction)
    : context_(context),
      misprediction_(std::move(misprediction)),
      tally_(context),
      pacer_(context.settings),
      sealed_epoch_(context.sequencer.get_store().get_state().epoch()),
      sealed_index_(tally_.get_decided_index()),
      unsealed_bytes_(context.sequencer.get_store().get_unsealed_bytes()),
      has_unsealed_published_writes_(context.sequencer.get_store().get_installed_epoch() > sealed_epoch_) {
  for (CommandIndex index = tally_.get_decided_index() + 1; index <= context.sequencer.get_accepted_index(); ++index) {
    const auto& [batch, command] = context.sequencer.get_command(index);
    if (needs_exact_epoch(batch->entry, *command)) last_single_epoch_index_ = index;
  }
}

void ResultProposer::add_commands(const pb::Commands& entry) {
  CommandIndex index = entry.first_command_index();
  for (const pb::Command& command : entry.commands()) {
    if (command.is_priority()) priority_indexes_.push_back(index);
    if (needs_exact_epoch(entry, command)) last_single_epoch_index_ = index;
    ++index;
  }
}

std::optional<Misprediction> ResultProposer::pop_confirmed_predictions() {
  for (; !predictions_.empty(); predictions_.pop_front(), wait_start_time_ = context_.now) {
    const Prediction& prediction = predictions_.front();
    const CommandIndex index = tally_.get_decided_index() + 1;
    // The core may have seen the entry in the log of a follower, whose report never arrives.
    if (prediction.log_index <= context_.core.get_last_index() || tally_.has_two_reports(prediction.chain_hash)) {
      tally_.advance_decided_index(to_view(prediction.chain_hash));
      continue;
    }
    const auto decision = tally_.decide_next_result();
    if (!decision) {
      // A follower that disagrees on an earlier command of the same entry cannot report until that one is installed.
      const Duration timeout = context_.settings.paxos.election_timeout + context_.core.get_round_trip_time();
      const bool is_overdue = context_.now - wait_start_time_ >= timeout;
      return is_overdue ? std::optional(Misprediction{index}) : std::nullopt;
    }
    if (tally_.get_chain_hash() == prediction.chain_hash) continue;
    pb::Outcome outcome;
    decode_outcome(*decision, outcome);
    return Misprediction{index, decision->imposed() ? std::optional(outcome.error()) : std::nullopt};
  }
  wait_start_time_ = context_.now;
  return std::nullopt;
}

std::optional<Misprediction> ResultProposer::check_predictions() {
  std::optional<Misprediction> misprediction = pop_confirmed_predictions();
  const paxos::LogIndex first_unconfirmed_index =
      predictions_.empty() ? kUnproposedIndex : predictions_.front().log_index;
  context_.core.accept_tentative_entries(first_unconfirmed_index - 1);
  return misprediction;
}

void ResultProposer::propose_entries(bool may_predict) {
  do {
    collect_results(may_predict);
  } while (propose_entry());
}

std::optional<Duration> ResultProposer::get_ready_time() const {
  if (!entry_.results().executions().empty()) return pacer_.get_ready_time();
  return unsealed_bytes_ > 0 ? std::optional(next_seal_time_) : std::nullopt;
}

std::optional<pb::CommandError> ResultProposer::find_imposed_error() const {
  const CommandIndex index = get_collected_index() + 1;
  if (misprediction_ && misprediction_->command_index == index && misprediction_->imposed_error) {
    return misprediction_->imposed_error;
  }
  const auto& [batch, command] = context_.sequencer.get_command(index);
  const pb::Commands& entry = batch->entry;
  if (entry.epoch() == sealed_epoch_ + 1 || !needs_exact_epoch(entry, *command)) return std::nullopt;
  return make_error(ErrorCode::kEpochFull,
                    fmt::format("epoch {} reached its limit of {} bytes", entry.epoch(), kMaxUnsealedBytes));
}

std::optional<pb::Execution> ResultProposer::take_next_result(bool may_predict) {
  if (auto error = find_imposed_error()) {
    return predictions_.empty() ? std::optional(tally_.impose_rejection(std::move(*error))) : std::nullopt;
  }
  if (predictions_.empty()) {
    if (auto decision = tally_.decide_next_result()) return decision;
  }
  Digest chain_hash = get_collected_hash();
  auto prediction = may_predict ? tally_.predict_result(get_collected_index() + 1, chain_hash) : std::nullopt;
  if (prediction) predictions_.push_back({chain_hash});
  return prediction;
}

void ResultProposer::collect_results(bool may_predict) {
  while (get_collected_index() < context_.sequencer.get_accepted_index() && !is_entry_full()) {
    auto execution = take_next_result(may_predict);
    if (!execution) return;

    bool counts_as_unsealed = has_unsealed_published_writes_;
    if (!counts_as_unsealed) {
      pb::Outcome outcome;
      decode_outcome(*execution, outcome);
      counts_as_unsealed = !outcome.writes().empty();
      has_unsealed_published_writes_ = std::ranges::any_of(
          outcome.writes(), [](const pb::Write& write) { return contains_key(kPublishedSections, write.key()); });
    }
    if (counts_as_unsealed) unsealed_bytes_ += execution->outcome().size();
    entry_bytes_ += execution->ByteSizeLong();
    *entry_.mutable_results()->add_executions() = std::move(*execution);
  }
}

bool ResultProposer::is_entry_full() const {
  return entry_bytes_ >= kMaxEntryBytes || entry_.results().executions_size() >= kMaxEntryResults;
}

void ResultProposer::record_seal(CommandIndex last_index) {
  if (std::exchange(has_unsealed_published_writes_, false)) ++sealed_epoch_;
  unsealed_bytes_ = 0;
  const uint64_t command_count = last_index - std::exchange(sealed_index_, last_index);
  if (command_count < kMinCommandsToDeferSeal) return;
  next_seal_time_ = context_.now + std::min<Duration>(command_count * kSealDelayPerCommand, kMaxSealDelay);
}

bool ResultProposer::propose_entry() {
  const CommandIndex last_index = get_collected_index();
  pb::Results& results = *entry_.mutable_results();
  results.set_seal((is_seal_due() && last_index >= last_single_epoch_index_) || unsealed_bytes_ >= kMaxUnsealedBytes);
  const bool has_priority = has_priority_result();
  const bool is_due = results.executions().empty()
                          ? results.seal()
                          : has_priority || context_.now >= pacer_.get_ready_time() || is_entry_full();
  if (!is_due) return false;
  results.set_first_command_index(last_index + 1 - results.executions_size());
  results.set_sealed_epoch(sealed_epoch_);
  results.mutable_chain_hash()->assign(to_view(get_collected_hash()));
  const Result<paxos::LogIndex> log_index = predictions_.empty()
                                                ? context_.core.propose(entry_.SerializeAsString())
                                                : context_.core.propose_tentatively(entry_.SerializeAsString());
  if (!log_index) return false;
  for (auto prediction = predictions_.rbegin();
       prediction != predictions_.rend() && prediction->log_index == kUnproposedIndex; ++prediction) {
    prediction->log_index = *log_index;
  }
  if (results.seal()) {
    record_seal(last_index);
  } else if (has_priority) {
    next_seal_time_ = {};
  }
  priority_indexes_.erase(priority_indexes_.begin(), std::ranges::upper_bound(priority_indexes_, last_index));
  pacer_.charge_entry(results.executions_size(), context_.now);
  entry_.Clear();
  entry_bytes_ = 0;
  return true;
}

}  // namespace clustermap::replica
