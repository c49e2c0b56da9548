#include "module/commands/change_guard.h"

#include <algorithm>
#include <map>
#include <set>

#include "map/copies.h"
#include "map/placement_rule.h"
#include "module/capacity.h"
#include "module/commands/acting_sets.h"
#include "module/commands/daemon_state.h"
#include "module/failure_domains.h"
#include "module/imported_disks.h"

namespace clustermap::module {
namespace {

using Changes = std::span<const Transaction::Change>;

// Null means that the record did not exist, or is deleted.
template <typename Table>
struct NetChange {
  const Table* previous;
  const Table* current;
  size_t last_change_index;
};

template <typename Table>
using NetChanges = std::map<std::string_view, NetChange<Table>>;

template <typename Table>
const Table* decode_optional(const std::optional<std::string>& value) {
  return value ? map::decode_record<Table>(*value) : nullptr;
}

template <typename Table>
NetChanges<Table> merge_changes(Changes changes, std::string_view prefix) {
  NetChanges<Table> net_changes;
  for (size_t index = 0; index < changes.size(); ++index) {
    const Transaction::Change& change = changes[index];
    if (!change.key.starts_with(prefix)) continue;
    const auto [entry, is_first] = net_changes.try_emplace(change.key);
    if (is_first) entry->second.previous = decode_optional<Table>(change.previous_value);
    entry->second.current = decode_optional<Table>(change.value);
    entry->second.last_change_index = index;
  }
  return net_changes;
}

// One judgement. After an error, get_unsafe_change_index() tells which of `changes` it concerns.
class NetEffect {
 public:
  NetEffect(const Transaction& records, Changes changes)
      : records_(records), changes_(changes), daemons_(merge_changes<fb::Daemon>(changes, map::kDaemonPrefix)) {}

  Status check_safety() {
    for (const auto& [key, pool] : merge_changes<fb::Pool>(changes_, map::kPoolPrefix)) {
      unsafe_change_index_ = pool.last_change_index;
      if (pool.current != nullptr) RETURN_IF_ERROR(check_pool_settings(*pool.current, pool.previous));
      if (pool.current != nullptr && pool.previous != nullptr)
        RETURN_IF_ERROR(check_constraints(*pool.current, *pool.previous));
      if (pool.current == nullptr && pool.previous != nullptr) RETURN_IF_ERROR(check_revoked_grants(*pool.previous));
    }
    if (daemons_.empty()) return {};
    RETURN_IF_ERROR(check_raised_weights());
    const fb::TotalsT totals = read_totals(records_);
    RETURN_IF_ERROR(check_in_weight(totals));
    RETURN_IF_ERROR(check_up_weight(totals));
    RETURN_IF_ERROR(check_acting_daemons());
    RETURN_IF_ERROR(check_vacated_domains());
    return check_pinned_copies();
  }

  size_t get_unsafe_change_index() const { return unsafe_change_index_; }

 private:
  static Status check_pool_settings(const fb::Pool& pool, const fb::Pool* previous) {
    if (pool.size() == 1 && (previous == nullptr || previous->size() != 1)) {
      return make_unsafe_error("size", "size 1 loses data when one daemon fails");
    }
    if (previous == nullptr) return {};
    constexpr std::tuple<std::string_view, uint32_t (fb::Pool::*)() const, std::string_view> kSettings[] = {
        {"size", &fb::Pool::size, "discards replicas"},
        {"min_size", &fb::Pool::min_size, "permits writes with less redundancy"},
    };
    for (const auto& [field, get_value, consequence] : kSettings) {
      if ((pool.*get_value)() >= (previous->*get_value)()) continue;
      return make_unsafe_error(field, "lowering ", field, " of pool ", map::to_view(pool.name()), " from ",
                               (previous->*get_value)(), " to ", (pool.*get_value)(), " ", consequence);
    }
    return {};
  }

  Status check_constraints(const fb::Pool& pool, const fb::Pool& previous) const {
    const bool has_grown = pool.size() > previous.size();
    if (!has_grown && has_same_constraints(pool, previous)) return {};
    RETURN_IF_ERROR(check_separation(pool, previous));
    RETURN_IF_ERROR(records_.check_work_limits());
    const size_t domain_count = DomainCounter().count_domains(pool);
    // Without a domain, the pool is in a cluster that is being set up.
    if (has_grown && domain_count > 0 && domain_count < pool.size())
      return make_unsafe_error("size", describe_shortage(pool, domain_count), " after this change");
    if (domain_count >= pool.size() || has_same_constraints(pool, previous) ||
        (pool.device_class() == nullptr && pool.failure_domain() == previous.failure_domain() &&
         !map::has_site_rule(pool)))
      return {};
    return make_unsafe_error(get_changed_constraint(pool, previous), describe_shortage(pool, domain_count),
                             " after this change");
  }

  static std::string_view get_changed_constraint(const fb::Pool& pool, const fb::Pool& previous) {
    if (pool.failure_domain() != previous.failure_domain()) return "failure_domain";
    if (map::to_view(pool.device_class()) != map::to_view(previous.device_class())) return "device_class";
    return pool.copies_per_site() != previous.copies_per_site() ? "copies_per_site" : "sites";
  }

  static Status check_separation(const fb::Pool& pool, const fb::Pool& previous) {
    const std::string_view name = map::to_view(pool.name());
    if (pool.failure_domain() == fb::FailureDomain::Host && previous.failure_domain() != fb::FailureDomain::Host) {
      return make_unsafe_error("failure_domain",
                               "failure_domain host lets one rack hold several replicas of a PG of pool ", name);
    }
    // A larger pool may have as many more copies in one site as it has in all.
    if (pool.size() - map::get_site_limit(pool) >= previous.size() - map::get_site_limit(previous)) return {};
    return make_unsafe_error(get_changed_constraint(pool, previous), "one site could hold ", map::get_site_limit(pool),
                             " instead of ", map::get_site_limit(previous), " replicas or shards of a PG of pool ",
                             name);
  }

  Status check_revoked_grants(const fb::Pool& deleted_pool) {
    if (!granted_pool_ids_) {
      granted_pool_ids_.emplace();
      for (const auto& [key, client] : merge_changes<fb::Client>(changes_, map::kClientPrefix)) {
        if (client.previous == nullptr) continue;
        for (const PoolId id : subtract_grants(*client.previous, client.current)) granted_pool_ids_->insert(id);
      }
    }
    if (!granted_pool_ids_->contains(deleted_pool.id())) return {};
    return make_unsafe_error("name", "clients had grants for pool ", map::to_view(deleted_pool.name()),
                             " before this batch");
  }

  static uint64_t get_weight_or_zero(const fb::Daemon* daemon) {
    return daemon == nullptr ? 0 : get_nominal_weight(*daemon);
  }

  // Only the largest raised weight can be unsafe. It is compared with the other weights both before the changes, so
  // that two equal mistakes do not excuse each other, and after them, which covers the first import.
  Status check_raised_weights() {
    const NetChange<fb::Daemon>* raised = nullptr;
    for (const auto& [key, daemon] : daemons_) {
      const uint64_t weight = get_weight_or_zero(daemon.current);
      if (weight <= get_weight_or_zero(daemon.previous)) continue;
      if (raised == nullptr || weight > get_nominal_weight(*raised->current)) raised = &daemon;
    }
    if (raised == nullptr) return {};
    uint64_t previous_largest =
        find_largest_weights(records_, [this](auto key) { return daemons_.contains(key); }).nominal;
    uint64_t current_largest = previous_largest;
    for (const auto& [key, daemon] : daemons_) {
      if (&daemon == raised) continue;
      previous_largest = std::max(previous_largest, get_weight_or_zero(daemon.previous));
      current_largest = std::max(current_largest, get_weight_or_zero(daemon.current));
    }
    unsafe_change_index_ = raised->last_change_index;
    const uint64_t weight = raised->current->weight();
    for (const uint64_t largest : {previous_largest, current_largest}) {
      if (largest == 0 || weight <= largest * kMaxWeightFactor) continue;
      return make_unsafe_error("weight", "weight ", format_weight(weight), " of daemon ", raised->current->id(),
                               " is more than ", kMaxWeightFactor, " times the largest other weight, ",
                               format_weight(largest), " TiB");
    }
    return {};
  }

  fb::TotalsT compute_previous_totals(fb::TotalsT totals) const {
    for (const auto& [key, daemon] : daemons_) {
      if (daemon.current != nullptr) add_weights(totals, *daemon.current, -1);
      if (daemon.previous != nullptr) add_weights(totals, *daemon.previous, 1);
    }
    return totals;
  }

  // A ratio that is already low forbids only the changes that exclude more weight than they return.
  Status check_in_weight(const fb::TotalsT& totals) {
    if (!has_low_in_ratio(totals)) return {};
    int64_t excluded_weight = 0;
    std::optional<size_t> out_index;
    size_t last_index = 0;
    for (const auto& [key, daemon] : daemons_) {
      last_index = std::max(last_index, daemon.last_change_index);
      if (daemon.previous == nullptr || daemon.current == nullptr) continue;
      const bool was_serving = is_serving(*daemon.previous);
      if (was_serving == is_serving(*daemon.current)) continue;
      excluded_weight +=
          static_cast<int64_t>(get_excluded_weight(*daemon.current) - get_excluded_weight(*daemon.previous));
      if (was_serving) out_index = std::max(out_index.value_or(0), daemon.last_change_index);
    }
    if ((!out_index || excluded_weight <= 0) && has_low_in_ratio(compute_previous_totals(totals))) return {};
    unsafe_change_index_ = out_index.value_or(last_index);
    return check_in_ratio(records_);
  }

  // A ratio that is already low forbids only the changes that exclude an up daemon and do not raise it.
  Status check_up_weight(const fb::TotalsT& totals) {
    if (!has_low_up_ratio(totals)) return {};
    const fb::TotalsT previous = compute_previous_totals(totals);
    std::optional<size_t> down_index;
    size_t last_index = 0;
    const auto counts_as_up = [](const fb::Daemon* daemon) {
      return daemon != nullptr && daemon->up() && is_serving(*daemon);
    };
    for (const auto& [key, daemon] : daemons_) {
      last_index = std::max(last_index, daemon.last_change_index);
      if (counts_as_up(daemon.previous) && !counts_as_up(daemon.current))
        down_index = std::max(down_index.value_or(0), daemon.last_change_index);
    }
    const bool has_risen = static_cast<double>(totals.up_weight) * static_cast<double>(previous.booted_weight) >
                           static_cast<double>(previous.up_weight) * static_cast<double>(totals.booted_weight);
    if (previous.booted_weight == 0 || (has_low_up_ratio(previous) && (!down_index || has_risen))) return {};
    unsafe_change_index_ = down_index.value_or(last_index);
    return check_up_ratio(records_);
  }

  // A daemon in a temporary acting set serves its PG even while it is out, when no ratio counts it.
  Status check_acting_daemons() {
    std::vector<DaemonId> ids;
    for (const auto& [key, daemon] : daemons_) {
      if (daemon.previous == nullptr) continue;
      const bool loses_data =
          daemon.current == nullptr || (map::may_hold_data(*daemon.previous) && !map::may_hold_data(*daemon.current));
      if (loses_data || (daemon.previous->up() && !daemon.current->up())) ids.push_back(daemon.previous->id());
    }
    if (ids.empty()) return {};
    DaemonId unsafe_id = ids.front();
    Status status = check_acting_sets(records_, ids, unsafe_id);
    unsafe_change_index_ = daemons_.find(map::make_daemon_key(unsafe_id))->second.last_change_index;
    return status;
  }

  // Records whether the host, the rack or the site that `daemon` has left is now empty for a pool. With `is_site_move`,
  // the daemon is still in that failure domain, which is in another site.
  void record_vacancies(const NetChange<fb::Daemon>& daemon, fb::FailureDomain type, bool is_site_move) {
    const fb::Daemon& previous = *daemon.previous;
    const std::string_view own_class = map::to_view(previous.device_class());
    if (!searched_domains_.emplace(type, get_domain_name(previous, type), own_class, is_site_move).second) return;
    for (const std::string_view device_class : {own_class, std::string_view()}) {
      if (has_active_peer(previous, type, device_class)) return;
      vacancies_[{device_class, type}][{map::to_view(previous.site()), is_site_move}] = daemon.last_change_index;
    }
  }

  void record_vacancies(const NetChange<fb::Daemon>& daemon) {
    const fb::Daemon& previous = *daemon.previous;
    const fb::Daemon* current = daemon.current;
    const bool stays_in_class = current != nullptr && is_active(*current) &&
                                map::to_view(previous.device_class()) == map::to_view(current->device_class());
    const bool stays_in_site = stays_in_class && map::to_view(previous.site()) == map::to_view(current->site());
    for (const auto type : {fb::FailureDomain::Host, fb::FailureDomain::Rack, fb::FailureDomain::Site}) {
      const bool stays_in_domain = stays_in_class && get_domain_name(previous, type) == get_domain_name(*current, type);
      const bool concerns_only_sites = stays_in_domain || type == fb::FailureDomain::Site;
      if ((stays_in_domain && stays_in_site) || (concerns_only_sites && previous.site() == nullptr)) continue;
      record_vacancies(daemon, type, stays_in_domain);
    }
  }

  // Returns the index of a change that has taken a failure domain from `pool`.
  std::optional<size_t> find_vacancy(const fb::Pool& pool) const {
    const auto vacancies = vacancies_.find({map::to_view(pool.device_class()), pool.failure_domain()});
    if (vacancies == vacancies_.end()) return std::nullopt;
    for (const auto& [location, change_index] : vacancies->second) {
      const auto [site, is_site_move] = location;
      if (uses_site(pool, site) && (!is_site_move || map::has_site_rule(pool))) return change_index;
    }
    return std::nullopt;
  }

  // Refuses to empty a failure domain of a pool that then has too few.
  Status check_vacated_domains() {
    for (const auto& [key, daemon] : daemons_) {
      if (daemon.previous == nullptr || !is_active(*daemon.previous)) continue;
      const bool stays_active = daemon.current != nullptr && is_active(*daemon.current);
      if (stays_active && has_same_location(*daemon.previous, *daemon.current)) continue;
      RETURN_IF_ERROR(records_.check_work_limits());
      record_vacancies(daemon);
    }
    if (vacancies_.empty()) return {};
    DomainCounter counter;
    return visit_decoded<fb::Pool>(records_, map::kPoolPrefix, [&](std::string_view, const fb::Pool& pool) -> Status {
      RETURN_IF_ERROR(records_.check_work_limits());
      const std::optional<size_t> change_index = find_vacancy(pool);
      if (!change_index || counter.count_domains(pool) >= pool.size()) return {};
      unsafe_change_index_ = *change_index;
      return make_unsafe_error("", describe_shortage(pool, counter.count_domains(pool)), " after this change");
    });
  }

  // Placement replaces a pinned daemon that is out or has weight 0 only within the rule, which the pin may break.
  Status check_pinned_copies() {
    DomainCounter counter;
    for (const auto& [key, daemon] : daemons_) {
      if (daemon.previous == nullptr || daemon.current == nullptr || !daemon.previous->up() ||
          !is_active(*daemon.previous) || is_active(*daemon.current)) {
        continue;
      }
      unsafe_change_index_ = daemon.last_change_index;
      const DaemonId id = daemon.current->id();
      RETURN_IF_ERROR(visit_override_pools(id, [&](PoolId pool_id, std::string_view prefix) -> Status {
        RETURN_IF_ERROR(records_.check_work_limits());
        const auto* pool = map::find_decoded<fb::Pool>(records_, map::make_pool_key(pool_id));
        if (pool == nullptr || counter.count_domains(*pool) >= pool->size() || !has_pinned_override(records_, prefix))
          return {};
        return make_unsafe_error("id", "the PGs that are pinned on daemon ", id, " would lose a copy or a shard: ",
                                 describe_shortage(*pool, counter.count_domains(*pool)),
                                 "; drain it onto other daemons");
      }));
    }
    return {};
  }

  const Transaction& records_;
  Changes changes_;
  NetChanges<fb::Daemon> daemons_;
  std::optional<std::set<PoolId>> granted_pool_ids_;
  // By a pool's device class and failure domain, and then by site and `is_site_move`, a change that emptied such a
  // domain.
  std::map<std::pair<std::string_view, fb::FailureDomain>, std::map<std::pair<std::string_view, bool>, size_t>>
      vacancies_;
  // A search skips each index entry that the request has deleted, so it runs once for each domain and class.
  std::set<std::tuple<fb::FailureDomain, std::string_view, std::string_view, bool>> searched_domains_;
  size_t unsafe_change_index_ = 0;
};

}  // namespace

void ChangeGuard::record_command(bool is_exempt) {
  change_counts_.push_back(transaction_.get_changes().size());
  if (is_exempt) first_unchecked_index_ = change_counts_.back();
}

Status ChangeGuard::check_changes() {
  const Changes changes = transaction_.get_changes().subspan(first_unchecked_index_);
  if (changes.empty()) return {};
  const HostRecords::ReadScope scope(transaction_);
  NetEffect effect(transaction_, changes);
  Status status = effect.check_safety();
  if (!status && is_batch_) {
    const size_t change_index = first_unchecked_index_ + effect.get_unsafe_change_index();
    set_batch_index(std::ranges::upper_bound(change_counts_, change_index) - change_counts_.begin());
  }
  return status;
}

}  // namespace clustermap::module
