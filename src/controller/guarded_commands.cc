#include "controller/guarded_commands.h"

#include <fmt/format.h>

#include "base/evidence.h"
#include "controller/batch_schedule.h"
#include "controller/join_names.h"
#include "map/pool_cleanup.h"
#include "map/record_codec.h"

namespace clustermap::controller {
namespace {

constexpr int kIdleTimeFactor = 3;
// After this many in a round, a group with a stale permit waits for the next round.
constexpr int kMaxStalePermitCount = 4;

std::set<std::string_view> list_racks_with_up_daemon(const RecordReader& records) {
  std::set<std::string_view> racks;
  records.scan_records(map::kDaemonPrefix, {}, [&](std::string_view, std::string_view value) {
    const auto* daemon = map::decode_record<fb::Daemon>(value);
    if (daemon != nullptr && daemon->up()) racks.insert(map::to_view(daemon->rack()));
    return true;
  });
  return racks;
}

}  // namespace

const pb::CommandError& get_command_error(const pb::ReplicaEvent& reply) {
  const auto& answers = reply.submit_reply().answers();
  return answers.empty() ? pb::CommandError::default_instance() : answers[0].result().error();
}

CommandBodies GuardedCommands::set_commands(const std::vector<PlannedCommand>& commands, ServiceTime now) {
  now_ = now;
  const bool needs_verdicts = guard_.needs_verdicts();
  const bool checks_racks = kind_ == Kind::kMarkOut && needs_verdicts && !commands.empty();
  const auto up_racks = checks_racks ? list_racks_with_up_daemon(state_.records) : std::set<std::string_view>();
  // The module rejects the mark-out of a daemon whose whole rack is down, which would fail a batch.
  const auto is_rack_down = [&](const PlannedCommand& command) {
    return checks_racks && !up_racks.contains(map::to_view(map::decode_record<fb::Daemon>(command.value)->rack()));
  };
  auto previous_entries = std::exchange(entries_, {});
  CommandBodies guarded_bodies;
  CommandBodies unguarded_bodies;
  for (const PlannedCommand& command : commands) {
    const bool is_guarded = needs_verdicts && !command.key.empty() && !is_rack_down(command);
    (is_guarded ? guarded_bodies : unguarded_bodies).push_back(command.body);
    if (!is_guarded) continue;
    entries_.insert(previous_entries.extract(command.body));
    Entry& entry = entries_[command.body];
    entry.command = command;
    entry.order = guarded_bodies.size();
  }
  rejections_.retain_commands(guarded_bodies);
  if (!is_busy_ && net::Clock::now() >= next_round_time_) start_round();
  return unguarded_bodies;
}

// If a daemon of its rack boots meanwhile, this permit keeps a mark-out from being applied without a verdict.
std::string GuardedCommands::get_unguarded_evidence() const {
  abi::Claims claims;
  if (kind_ == Kind::kMarkOut && guard_.needs_verdicts()) claims.add_claim(abi::ClaimKind::kMoveIndex, UINT64_MAX);
  return claims.encode();
}

void GuardedCommands::start_round() {
  std::vector<const Entry*> due_entries;
  for (const auto& [body, entry] : entries_) {
    if (entry.retry_time <= now_) due_entries.push_back(&entry);
  }
  // A rejection fails the rest of its batch, so a rejected command goes last.
  std::ranges::sort(due_entries, {}, [](const Entry* entry) { return std::pair(entry->rejection_time, entry->order); });
  const size_t max_size = kind_ == Kind::kPoolStep ? 1 : BatchSchedule::kMaxBatchSize;
  for (const Entry* entry : due_entries) {
    if (groups_.empty() || groups_.back().size() == max_size) groups_.emplace_back();
    groups_.back().push_back(entry->command.body);
  }
  std::ranges::reverse(groups_);
  round_start_time_ = net::Clock::now();
  has_held_command_ = false;
  stale_permit_count_ = 0;
  judge_next_group();
}

// Only a group that fits in a preview takes a turn, which delays other changes.
void GuardedCommands::judge_next_group() {
  CommandBodies group;
  for (; group.empty() && !groups_.empty(); groups_.pop_back()) {
    group = std::move(groups_.back());
    std::erase_if(group, [this](const std::string& body) { return !entries_.contains(body); });
  }
  is_busy_ = !group.empty();
  if (is_busy_) return judge_group(group, /*is_preview=*/true);
  const net::Clock::time_point now = net::Clock::now();
  if (has_held_command_) next_round_time_ = now + kIdleTimeFactor * (now - round_start_time_);
}

void GuardedCommands::judge_group(const CommandBodies& group, bool is_preview) {
  std::vector<PlannedCommand> commands;
  for (const std::string& body : group) commands.push_back(entries_.at(body).command);
  guard_.judge_command([this, commands = std::move(commands)] { return list_writes(commands); }, is_preview,
                       [this, group, is_preview](const auto& answer) { handle_verdict(group, is_preview, answer); });
}

// A step of a pool names the pool's version. A command on a daemon keeps whatever other fields it has by then.
Writes GuardedCommands::list_writes(const std::vector<PlannedCommand>& commands) const {
  Writes writes;
  for (const PlannedCommand& command : commands) {
    if (kind_ == Kind::kPoolStep) {
      add_write(writes, command.key, command.value);
      const auto* pool = map::decode_record<fb::Pool>(command.value);
      const auto* current = map::find_decoded<fb::Pool>(state_.records, command.key);
      const std::string cleanup_key = map::make_pool_cleanup_key(pool->id());
      if (current == nullptr || current->pinned_pg_count() == pool->pinned_pg_count()) continue;
      // The step deletes the overrides that the released PGs violate.
      const auto* cleanup = map::find_decoded<fb::PoolCleanup>(state_.records, cleanup_key);
      const uint32_t next_pg = std::min(pool->pinned_pg_count(), cleanup == nullptr ? UINT32_MAX : cleanup->next_pg());
      add_write(writes, cleanup_key, map::encode_record(fb::PoolCleanupT{.pool_id = pool->id(), .next_pg = next_pg}));
    } else if (const auto* record = map::find_decoded<fb::Daemon>(state_.records, command.key)) {
      fb::DaemonT daemon = map::unpack_record(*record);
      daemon.is_in = kind_ == Kind::kMarkIn;
      add_write(writes, command.key, map::encode_record(daemon));
    }
  }
  return writes;
}

void GuardedCommands::handle_verdict(const CommandBodies& group, bool is_preview,
                                     const std::optional<CapacityGuard::Answer>& answer) {
  const auto is_due = [this](const std::string& body) { return entries_.contains(body); };
  if (!answer) {
    groups_.clear();
  } else if (!std::ranges::all_of(group, is_due)) {
    groups_.push_back(group);
  } else if (answer->risk.empty()) {
    if (is_preview) return judge_group(group, /*is_preview=*/false);
    for (const std::string& body : group) entries_.at(body).risk.clear();
    std::string body =
        group.size() == 1 ? group[0] : fmt::format(R"({{"type":"batch","commands":[{}]}})", fmt::join(group, ","));
    return submit_(std::move(body), answer->evidence,
                   [this, group, turn_number = answer->turn_number](const auto& reply) {
                     if (!get_command_error(reply).code().empty()) guard_.end_turn(turn_number);
                     handle_reply(group, reply);
                   });
  } else if (group.size() == 1) {
    entries_.at(group[0]).risk = answer->risk;
    has_held_command_ = true;
  } else {
    const auto middle = group.begin() + std::ssize(group) / 2;
    groups_.emplace_back(middle, group.end());
    groups_.emplace_back(group.begin(), middle);
  }
  judge_next_group();
}

// The commands before a rejected one are judged again, and the others wait with it.
void GuardedCommands::handle_reply(const CommandBodies& group, const pb::ReplicaEvent& reply) {
  const pb::CommandError& error = get_command_error(reply);
  if (error.code() == ErrorCode::kStaleEvidence) {
    // The leader now holds other changes of placement for the next attempt.
    if (++stale_permit_count_ <= kMaxStalePermitCount) groups_.push_back(group);
  } else if (!error.code().empty()) {
    const size_t rejected_index = std::min<size_t>(error.command_index(), group.size() - 1);
    rejections_.add_answers({group[rejected_index]}, reply.submit_reply().answers(), now_);
    for (size_t index = rejected_index; index < group.size(); ++index) {
      const auto entry = entries_.find(group[index]);
      if (entry == entries_.end()) continue;
      entry->second.retry_delay = BatchSchedule::kRetryBackoff.get_next_delay(entry->second.retry_delay);
      entry->second.retry_time = now_ + std::chrono::duration_cast<ServiceTime>(entry->second.retry_delay);
      if (index == rejected_index) entry->second.rejection_time = now_;
    }
    groups_.emplace_back(group.begin(), group.begin() + static_cast<ptrdiff_t>(rejected_index));
  }
  judge_next_group();
}

std::vector<pb::ReplicaStatus::Warning> GuardedCommands::list_warnings(ServiceTime now) const {
  struct Text {
    const char* code;
    const char* subject;
    const char* remedy;
  };
  static constexpr Text kTexts[] = {{"mark_out_held", "the mark-out of daemons",
                                     "restart or replace them, add capacity to their failure domain, or delete data"},
                                    {"mark_in_held", "the mark-in of daemons",
                                     "correct their weights with `clustermapctl daemon reweight`, start the rest of "
                                     "their failure domain, or delete data"},
                                    {"pool_step_held", "the split or conversion of pools",
                                     "add capacity, run `clustermapctl balance run`, or delete data"}};
  google::protobuf::RepeatedPtrField<pb::ReplicaStatus::Warning> warnings;
  rejections_.append_warning(now, warnings);
  std::map<size_t, const Entry*> held_entries;
  for (const auto& [body, entry] : entries_) {
    if (!entry.risk.empty()) held_entries[entry.order] = &entry;
  }
  if (!held_entries.empty()) {
    std::vector<std::string> subjects;
    subjects.reserve(held_entries.size());
    for (const auto& [order, entry] : held_entries) subjects.push_back(entry->command.subject);
    const Text& text = kTexts[static_cast<size_t>(kind_)];
    pb::ReplicaStatus::Warning& warning = *warnings.Add();
    warning.set_code(text.code);
    warning.set_message(fmt::format("{} {} is held back, because {}", text.subject, join_names(subjects),
                                    held_entries.begin()->second->risk));
    warning.set_remedy(text.remedy);
  }
  return {warnings.begin(), warnings.end()};
}

}  // namespace clustermap::controller
