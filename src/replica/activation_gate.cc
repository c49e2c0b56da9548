#include "replica/activation_gate.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "base/encoding.h"
#include "protocol/rebuild_command.h"

namespace clustermap::replica {
namespace {

using namespace std::chrono_literals;

constexpr Duration kContinuationRetryInterval = 1s;
// Failed activations that take longer than kShortActivationTime get at most a tenth of the time.
constexpr Duration kShortActivationTime = 500ms;
constexpr int kRetryDelayFactor = 9;

std::string compute_module_hash(const pb::Command& command) {
  return encode_hex(to_view(compute_sha256({command.body()})));
}

}  // namespace

bool ActivationGate::is_migrating() const {
  return context_.sequencer.get_store().get_installed_reader().find_record(kMigrationKey).has_value();
}

std::optional<pb::CommandError> ActivationGate::check_activation(const pb::Command& command) const {
  const std::string module_hash = compute_module_hash(command);
  if (!command.is_rollback()) {
    if (auto error = check_offered_modules(module_hash)) return error;
  } else if (command.body().empty()) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "there is no module to roll back to: no finalization has followed the last rollback or bootstrap");
  }
  // Another module may replace one whose migration keeps failing.
  if (unresolved_index_ > 0 || !held_module_hash_.empty() ||
      (is_migrating() && module_hash == context_.sequencer.get_active_module())) {
    return make_error(ErrorCode::kMigrating, "a finalization is in progress");
  }
  if (!failure_ || failure_->module_hash != module_hash) return std::nullopt;
  if (!failure_->is_map_changed) {
    return make_error(ErrorCode::kUpgradeBlocked,
                      "the map has not changed since this finalization was rejected: " + failure_->message);
  }
  if (context_.now >= failure_->retry_time) return std::nullopt;
  const auto retry_seconds = (failure_->retry_time - context_.now) / 1s + 1;
  pb::CommandError error = make_error(
      ErrorCode::kOverloaded, fmt::format("each finalization delays all commands, so retry in {} s; the last one was "
                                          "rejected: {}",
                                          retry_seconds, failure_->message));
  error.set_retry_after_seconds(retry_seconds);
  return error;
}

std::optional<pb::CommandError> ActivationGate::check_offered_modules(const std::string& module_hash) const {
  std::vector<std::string> reasons;
  for (const pb::PaxosMember& member : context_.core.get_configuration().members()) {
    const std::string& offered_module = context_.members.get_status(member.id()).offered_module();
    if (!context_.is_reachable(member.id())) {
      reasons.push_back(fmt::format("member {} is unreachable", member.id()));
    } else if (offered_module != module_hash) {
      reasons.push_back(fmt::format("member {} offers module {}", member.id(), offered_module));
    }
  }
  if (reasons.empty()) return std::nullopt;
  return make_error(ErrorCode::kUpgradeBlocked,
                    fmt::format("every member must offer module {}: {}", module_hash, fmt::join(reasons, "; ")));
}

bool ActivationGate::is_one_module_offered() const {
  const std::string& own_module = context_.members.get_status(context_.member_id).offered_module();
  return std::ranges::all_of(context_.core.get_configuration().members(), [&](const pb::PaxosMember& member) {
    return context_.is_reachable(member.id()) &&
           context_.members.get_status(member.id()).offered_module() == own_module;
  });
}

bool ActivationGate::is_other_module_offered() const {
  return std::ranges::any_of(context_.core.get_configuration().members(), [&](const pb::PaxosMember& member) {
    const std::string& module = context_.members.get_status(member.id()).offered_module();
    return !module.empty() && module != context_.sequencer.get_active_module();
  });
}

void ActivationGate::drop_redundant_module(pb::Command& command) const {
  if (command.kind() != pb::Command::ACTIVATE_MODULE || command.is_rollback()) return;
  if (compute_module_hash(command) != context_.sequencer.get_active_module()) return;
  command.set_kind(pb::Command::CONTINUE_MIGRATION);
  command.clear_body();
}

void ActivationGate::convert_rebuild_request(pb::Command& command) const {
  // A preparation would not see the writes. A member that offers another module may interpret the active module,
  // and then all commands would wait for up to a minute.
  if (!is_rebuild_request(command) || is_closed() || !held_module_hash_.empty() || is_other_module_offered()) return;
  command.set_kind(pb::Command::CONTINUE_MIGRATION);
  command.set_body(std::string(kRebuildBody));
}

bool ActivationGate::try_hold_activation(const pb::Command& command) {
  if (command.kind() != pb::Command::ACTIVATE_MODULE || command.is_rollback() || is_migrating()) return false;
  held_module_hash_ = compute_module_hash(command);
  preparer_.start_preparation(command.body());
  return true;
}

void ActivationGate::release_activation() {
  held_module_hash_.clear();
  preparer_.end_preparation();
}

std::optional<pb::Command> ActivationGate::make_continuation() {
  if (unresolved_index_ > 0) return std::nullopt;
  if (!is_migrating()) return preparer_.has_work() && is_one_module_offered() ? preparer_.make_command() : std::nullopt;
  if (context_.now < next_continuation_time_) return std::nullopt;
  pb::Command command;
  command.set_kind(pb::Command::CONTINUE_MIGRATION);
  command.set_principal(std::string(kLocalPrincipal));
  command.set_description(R"({"type":"upgrade.migrate"})");
  return command;
}

void ActivationGate::track_command(const pb::Command& command, CommandIndex index) {
  preparer_.track_command(command, index);
  const bool is_continuation = command.kind() == pb::Command::CONTINUE_MIGRATION;
  if (!is_continuation && command.kind() != pb::Command::ACTIVATE_MODULE) return;
  std::string module_hash = is_continuation ? "" : compute_module_hash(command);
  const bool is_active = is_continuation || module_hash == context_.sequencer.get_active_module();
  if (is_active && !is_migrating()) return;
  unresolved_index_ = index;
  unresolved_module_hash_ = std::move(module_hash);
  start_time_ = context_.now;
}

void ActivationGate::handle_installation(const Installation& installation) {
  preparer_.handle_installation(installation);
  for (const pb::CommandResult& result : installation.block.results()) {
    if (failure_ && !result.has_error() && result.kind() != pb::Command::TRANSFER_LEADER &&
        (result.kind() != pb::Command::CONTINUE_MIGRATION || is_migrating())) {
      failure_->is_map_changed = true;
    }
    if (result.command_index() != unresolved_index_) continue;
    unresolved_index_ = 0;
    // A rejected token says nothing about the map.
    if (!result.has_error() || result.error().code() == ErrorCode::kForbidden) continue;
    if (unresolved_module_hash_.empty()) {
      spdlog::error("migration_step_rejected reason={}", result.error().message());
      next_continuation_time_ = context_.now + kContinuationRetryInterval;
      continue;
    }
    const Duration duration = context_.now - start_time_;
    failure_ = {.module_hash = unresolved_module_hash_,
                .message = result.error().message(),
                .retry_time = context_.now + (duration < kShortActivationTime ? 0 : kRetryDelayFactor) * duration,
                .is_map_changed = result.error().retryable()};
  }
}

}  // namespace clustermap::replica
