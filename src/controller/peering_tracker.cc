#include "controller/peering_tracker.h"

#include <fmt/format.h>

#include "base/evidence.h"
#include "base/features.h"
#include "controller/rejected_commands.h"
#include "map/acting_requests.h"
#include "map/alive_epochs.h"

namespace clustermap::controller {
namespace {

// The most that a group's value takes besides its sets.
constexpr size_t kEmptyGroupBytes = map::kActingGroupSize + 80;

// The size of a set in its group.
size_t count_set_bytes(const map::DaemonList& daemons) {
  return daemons.empty() ? 0 : sizeof(uint8_t) + sizeof(uint16_t) + sizeof(DaemonId) * daemons.size();
}

bool is_batch_full(size_t pg_count, size_t byte_count) {
  return pg_count >= PeeringTracker::kMaxBatchPgCount || byte_count >= PeeringTracker::kMaxBatchBytes;
}

// Appends an element to the field `changes` of pg.set_acting.
void append_change(std::string& text, const map::ActingSet& change) {
  fmt::format_to(std::back_inserter(text), "{}{}/{}=", text.empty() ? "" : " ", change.pg, change.sequence);
  for (const auto& id : change.daemons) {
    if (text.back() != '=') text += ',';
    text += id ? std::to_string(*id) : "-";
  }
}

PeeringTracker::Command make_acting_command(const RecordReader& records, PoolId pool_id,
                                            std::span<const map::ActingSet> changes) {
  std::string text;
  abi::Claims evidence;
  std::optional<uint32_t> first_pg;
  for (const map::ActingSet& change : changes) {
    append_change(text, change);
    if (first_pg == map::get_first_group_pg(change.pg)) continue;
    first_pg = map::get_first_group_pg(change.pg);
    const auto* group = map::find_decoded<fb::ActingGroup>(records, map::make_acting_group_key(pool_id, change.pg));
    evidence.add_claim(abi::ClaimKind::kActingGroup,
                       abi::pack_pair(*first_pg, group == nullptr ? 0 : group->change_count()));
  }
  return {kPeeringPrincipal, fmt::format(R"({{"type":"pg.set_acting","pool_id":{},"changes":"{}"}})", pool_id, text),
          evidence.encode()};
}

}  // namespace

void PeeringTracker::add_epoch(const RecordSet& records, EpochNumber epoch,
                               const std::optional<std::vector<std::string_view>>& changed_keys, ServiceTime now) {
  const auto is_daemon_key = [](std::string_view key) { return key.starts_with(map::kDaemonPrefix); };
  if (!changed_keys || std::ranges::any_of(*changed_keys, is_daemon_key)) locator_.clear_topologies();
  history_.add_epoch(records, epoch, changed_keys, now);
}

void PeeringTracker::add_notice(const pb::DaemonNoticeBatch::Entry& entry, ServiceTime now) {
  if (!entry.notice().has_peering()) return;
  const auto* sender = map::find_decoded<fb::Daemon>(records_, map::make_daemon_key(entry.daemon_id()));
  if (sender == nullptr || map::to_view(sender->public_key()) != entry.public_key() ||
      map::to_view(sender->instance_id()) != entry.instance_id()) {
    return;
  }
  const pb::DaemonNotice::Peering& notice = entry.notice().peering();
  if (notice.alive_through_epoch() > 0) {
    Confirmation& confirmation = confirmations_[sender->id()];
    if (notice.alive_through_epoch() > confirmation.epoch) confirmation = {notice.alive_through_epoch(), now};
  }
  if (notice.acting_requests().empty() || !is_feature_required(records_, Feature::kActingSets)) return;
  for (const pb::DaemonNotice::ActingRequest& request : notice.acting_requests()) {
    if (requests_.size() >= kMaxPendingRequestCount) return;
    if (request.daemons_size() > static_cast<int>(map::kMaxPlacementSize)) continue;
    store_request({request.pool_id(), request.pg(), sender->id()},
                  {request.sequence(), request.mapping_hash(), map::decode_daemon_list(request.daemons()),
                   notice.epoch(), request.epoch(), now});
  }
}

void PeeringTracker::store_request(const RequestKey& key, Request request) {
  if (requests_.insert_or_assign(key, std::move(request)).second) request_keys_.insert(key);
}

void PeeringTracker::clear_notices() {
  requests_.clear();
  request_keys_.clear();
  confirmations_.clear();
}

std::optional<map::DaemonList> PeeringTracker::clean_acting_set(const fb::Pool& pool, const map::ActingSet& set) {
  if (is_cleanup_suspended_) return std::nullopt;
  const Result<map::Placement> placement = locator_.locate_pg(pool, set.pg);
  if (!placement) return std::nullopt;
  if (placement->temporary_acting.empty() || set.daemons == placement->daemons) return map::DaemonList();
  return set.daemons.size() > pool.size() ? shorten_acting_set(pool, set, *placement) : std::nullopt;
}

// Only a report of the PG's current interval shows which daemons the set can do without.
std::optional<map::DaemonList> PeeringTracker::shorten_acting_set(const fb::Pool& pool, const map::ActingSet& set,
                                                                  const map::Placement& placement) {
  const auto primary = reports_.get_reports().find(*placement.primary);
  if (primary == reports_.get_reports().end()) return std::nullopt;
  const auto entry = primary->second->pgs.find({pool.id(), set.pg});
  if (entry == primary->second->pgs.end()) return std::nullopt;
  const PgReport& report = entry->second;
  if (report.state == pb::DaemonNotice::PgStatus::INACTIVE || !history_.has_epoch(report.epoch) ||
      history_.has_other_mapping(pool, placement, report.epoch, report.epoch)) {
    return std::nullopt;
  }
  const auto is_up = [&](auto id) { return id && std::ranges::count(placement.temporary_acting, id) > 0; };
  const auto is_complete = [&](auto id) {
    return is_up(id) && std::ranges::count(report.complete_ids, *id) > 0 &&
           map::find_decoded<fb::Daemon>(records_, map::make_daemon_key(*id))->up_from_epoch() <= report.epoch;
  };
  map::DaemonList daemons = set.daemons;
  std::ranges::sort(daemons, {}, [&](auto id) {
    return std::tuple(!is_complete(id), !is_up(id), std::ranges::find(set.daemons, id));
  });
  if (!is_complete(daemons.front())) return std::nullopt;
  daemons.resize(pool.size());
  return daemons == placement.daemons ? map::DaemonList() : daemons;
}

void PeeringTracker::scan_acting_sets(ServiceTime now) {
  size_t pg_count = 0;
  const std::string first_key = std::exchange(next_cleanup_key_, {});
  records_.scan_records(map::kActingGroupPrefix, first_key, [&](std::string_view key, std::string_view value) {
    if (++pg_count > kCleanupPgCount) {
      next_cleanup_key_ = key;
      return false;
    }
    const auto* group = map::decode_record<fb::ActingGroup>(value);
    const auto* pool = group ? map::find_decoded<fb::Pool>(records_, map::make_pool_key(group->pool_id())) : nullptr;
    if (pool == nullptr) return true;
    for (const map::ActingSet& set : map::list_acting_sets(*group)) {
      pg_count += pool->erasure_k() > 0 ? pool->size() : 1;
      if (clean_acting_set(*pool, set))
        store_request({pool->id(), set.pg, map::kNoDaemon}, {.sequence = set.sequence, .time = now});
    }
    return true;
  });
}

bool PeeringTracker::is_superseded(const RequestKey& key, const Request& request, const fb::Pool& pool,
                                   const map::Placement& placement) {
  // The library has compared the mapping on its own epoch, and repeats the request on a later one.
  if (!history_.has_epoch(request.epoch)) return true;
  const auto superseded = superseded_requests_.find(key);
  const bool is_known =
      superseded != superseded_requests_.end() && superseded->second.decision_epoch == request.decision_epoch;
  const EpochNumber first_epoch = request.decision_epoch == 0 ? request.epoch : request.decision_epoch;
  if (!is_known && !history_.has_other_mapping(pool, placement, first_epoch, request.epoch)) return false;
  if (request.decision_epoch != 0 && (is_known || superseded_requests_.size() < kMaxPendingRequestCount)) {
    superseded_requests_[key] = request;
  }
  return true;
}

std::optional<map::DaemonList> PeeringTracker::check_request(const RequestKey& key, Request& request,
                                                             const map::ActingSet& stored) {
  const auto* pool = map::find_decoded<fb::Pool>(records_, map::make_pool_key(key.pool_id));
  if (pool == nullptr || request.sequence != stored.sequence) return std::nullopt;
  if (key.sender_id == map::kNoDaemon) return clean_acting_set(*pool, stored);
  const Result<map::Placement> placement = locator_.locate_pg(*pool, key.pg);
  if (!placement || map::hash_mapping(*placement) != request.mapping_hash ||
      is_superseded(key, request, *pool, *placement))
    return std::nullopt;
  auto daemons = map::check_acting_request(records_, *pool, *placement, key.sender_id, std::move(request.daemons));
  return daemons ? std::optional(*std::move(daemons)) : std::nullopt;
}

size_t PeeringTracker::add_acting_commands(std::vector<Command>& commands, EpochNumber epoch, ServiceTime now) {
  std::map<std::pair<PoolId, uint32_t>, std::pair<Kind, map::ActingSet>> changes;
  size_t byte_count = 0;
  std::string group_key;
  auto entry = request_keys_.lower_bound(next_key_);
  for (size_t visit_count = std::min(requests_.size(), 2 * kMaxBatchPgCount);
       visit_count > 0 && !is_batch_full(changes.size(), byte_count); --visit_count) {
    if (entry == request_keys_.end()) entry = request_keys_.begin();
    const RequestKey key = *entry;
    Request& request = requests_.at(key);
    if (request.epoch > epoch && now - request.time < kMaxEpochWait) {
      ++entry;
      continue;
    }
    const map::ActingSet stored = map::find_acting_set(records_, key.pool_id, key.pg);
    auto daemons = check_request(key, request, stored);
    requests_.erase(key);
    entry = request_keys_.erase(entry);
    if (!daemons) continue;
    const Kind kind = daemons->empty() && !stored.daemons.empty() ? kRemoval : kGrowth;
    if (std::string next_key = map::make_acting_group_key(key.pool_id, key.pg); next_key != group_key) {
      group_key = std::move(next_key);
      byte_count += group_key.size() + std::max(records_.find_record(group_key).value_or("").size(), kEmptyGroupBytes);
    }
    if (!changes.contains({key.pool_id, key.pg}))
      byte_count += count_set_bytes(*daemons) - count_set_bytes(stored.daemons);
    if (now >= resume_times_[kind]) {
      changes.try_emplace({key.pool_id, key.pg}, kind, map::ActingSet{key.pg, stored.sequence, *std::move(daemons)});
    }
  }
  full_batch_size_ = is_batch_full(changes.size(), byte_count) ? changes.size() : SIZE_MAX;
  next_key_ = entry == request_keys_.end() ? RequestKey() : *entry;

  std::map<std::pair<Kind, PoolId>, std::vector<map::ActingSet>> sets;
  for (auto& [key, change] : changes) sets[{change.first, key.first}].push_back(std::move(change.second));
  for (const auto& [key, pool_sets] : sets) {
    submitted_kinds_.push_back(key.first);
    commands.push_back(make_acting_command(records_, key.second, pool_sets));
  }
  return changes.size();
}

size_t PeeringTracker::add_alive_command(std::vector<Command>& commands, EpochNumber epoch, ServiceTime now) {
  std::vector<std::string> elements;
  std::erase_if(confirmations_, [&](const auto& entry) {
    const auto& [id, confirmation] = entry;
    if (confirmation.epoch > epoch) return now - confirmation.time >= kMaxEpochWait;
    if (elements.size() == kMaxBatchConfirmationCount) return false;
    if (now >= resume_times_[kConfirmation] && confirmation.epoch > map::find_alive_through_epoch(records_, id)) {
      elements.push_back(fmt::format("{}={}", id, confirmation.epoch));
    }
    return true;
  });
  if (elements.empty()) return 0;
  submitted_kinds_.push_back(kConfirmation);
  commands.push_back({kControllerPrincipal, fmt::format(R"({{"type":"daemon.confirm_alive","confirmations":"{}"}})",
                                                        fmt::join(elements, " "))});
  return elements.size();
}

std::vector<PeeringTracker::Command> PeeringTracker::take_batch(EpochNumber epoch, ServiceTime now) {
  if (now >= next_cleanup_time_) {
    next_cleanup_time_ = now + kCleanupInterval;
    scan_acting_sets(now);
    std::erase_if(superseded_requests_,
                  [now](const auto& entry) { return now - entry.second.time > PlacementHistory::kRetention; });
  }
  const bool is_due =
      schedule_.is_batch_due(requests_.size() + confirmations_.size(), now) || requests_.size() >= full_batch_size_;
  if (!is_due || !submitted_kinds_.empty() || epoch < result_epoch_) return {};
  std::vector<Command> commands;
  const size_t confirmation_count = add_alive_command(commands, epoch, now);
  schedule_.record_batch(confirmation_count + add_acting_commands(commands, epoch, now), now);
  return commands;
}

void PeeringTracker::handle_answers(const google::protobuf::RepeatedPtrField<pb::SubmitAnswer>& answers,
                                    ServiceTime now) {
  const std::vector<Kind> kinds = std::exchange(submitted_kinds_, {});
  for (int index = 0; index < answers.size() && index < std::ssize(kinds); ++index) {
    const pb::CommandResult& result = answers[index].result();
    result_epoch_ = std::max<EpochNumber>(result_epoch_, result.epoch());
    // Neither a pool that was deleted meanwhile nor a missed deadline says anything about the next command.
    const std::string& code = result.error().code();
    if (!result.has_error() || code == ErrorCode::kNotFound || code == ErrorCode::kStaleEvidence) continue;
    resume_times_[kinds[index]] = now + kRejectionDelay;
    errors_[kinds[index]] = result.error().message();
  }
}

std::vector<pb::ReplicaStatus::Warning> PeeringTracker::list_warnings(ServiceTime now) const {
  // Covers the time until the daemons' next repetition is rejected.
  const auto is_rejected = [&](Kind kind) {
    return !errors_[kind].empty() && now < resume_times_[kind] + 2 * kRejectionDelay;
  };
  std::vector<pb::ReplicaStatus::Warning> warnings;
  if (is_rejected(kConfirmation))
    warnings.push_back(make_rejection_warning("daemon.confirm_alive", 1, errors_[kConfirmation]));
  if (is_rejected(kRemoval)) warnings.push_back(make_rejection_warning("pg.set_acting", 1, errors_[kRemoval]));
  if (!is_rejected(kGrowth)) return warnings;
  pb::ReplicaStatus::Warning& warning = warnings.emplace_back();
  warning.set_code("acting_sets_rejected");
  warning.set_message("temporary acting sets are rejected, so their PGs may be blocked: " + errors_[kGrowth]);
  warning.set_remedy("check `clustermapctl budget show` and `clustermapctl fault list`");
  return warnings;
}

}  // namespace clustermap::controller
