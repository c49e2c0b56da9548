#include "replica/activation_preparer.h"

#include <spdlog/spdlog.h>

#include "protocol/preparation_record.h"

namespace clustermap::replica {
namespace {

constexpr Duration kDiscardRetryInterval = std::chrono::seconds(10);

pb::Command make_preparation_command(pb::Command::PreparationAction action) {
  pb::Command command;
  command.set_kind(pb::Command::CONTINUE_MIGRATION);
  command.set_preparation_action(action);
  command.set_principal(std::string(kLocalPrincipal));
  command.set_description(action == pb::Command::DISCARD ? R"({"type":"upgrade.discard"})"
                                                         : R"({"type":"upgrade.prepare"})");
  return command;
}

}  // namespace

void ActivationPreparer::start_preparation(std::string wasm) {
  phase_ = Phase::kRequested;
  wasm_ = std::move(wasm);
}

void ActivationPreparer::end_preparation() {
  phase_ = Phase::kIdle;
  wasm_ = std::string();
  may_have_unused_records_ = true;
}

bool ActivationPreparer::has_work() const {
  if (unresolved_index_ > 0 || is_ready()) return false;
  return phase_ != Phase::kIdle || (may_have_unused_records_ && context_.now >= next_discard_time_);
}

std::optional<pb::Command> ActivationPreparer::make_command() {
  const RecordReader& records = context_.sequencer.get_store().get_installed_reader();
  if (phase_ == Phase::kRunning) {
    const pb::Preparation::Phase stored_phase = read_preparation(records).phase();
    if (stored_phase == pb::Preparation::RUNNING) return make_preparation_command(pb::Command::ADVANCE);
    phase_ = stored_phase == pb::Preparation::COMPLETE ? Phase::kComplete : Phase::kAbandoned;
    spdlog::info("preparation_ended is_complete={}", phase_ == Phase::kComplete);
    return std::nullopt;
  }
  may_have_unused_records_ = records.find_record(kPreparationKey).has_value();
  if (may_have_unused_records_) return make_preparation_command(pb::Command::DISCARD);
  if (phase_ == Phase::kIdle) return std::nullopt;
  phase_ = Phase::kRunning;
  pb::Command command = make_preparation_command(pb::Command::START);
  command.set_body(std::exchange(wasm_, {}));
  return command;
}

void ActivationPreparer::mark_command(pb::Command& command) const {
  if (command.kind() == pb::Command::CONTINUE_MIGRATION) return;
  const bool is_tracked = phase_ == Phase::kRunning || phase_ == Phase::kComplete;
  command.set_preparation_action(is_tracked ? pb::Command::TRACK : pb::Command::NONE);
}

void ActivationPreparer::track_command(const pb::Command& command, CommandIndex index) {
  if (command.preparation_action() >= pb::Command::START) unresolved_index_ = index;
}

void ActivationPreparer::handle_installation(const Installation& installation) {
  if (unresolved_index_ == 0) return;
  const auto& results = installation.block.results();
  const auto result =
      std::ranges::find(results, static_cast<uint64_t>(unresolved_index_), &pb::CommandResult::command_index);
  if (result == results.end()) return;
  unresolved_index_ = 0;
  if (!result->has_error()) return;
  spdlog::warn("preparation_step_rejected reason={}", result->error().message());
  next_discard_time_ = context_.now + kDiscardRetryInterval;
  if (phase_ != Phase::kIdle) phase_ = Phase::kAbandoned;
}

}  // namespace clustermap::replica
