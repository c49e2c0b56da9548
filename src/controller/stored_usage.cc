#include "controller/stored_usage.h"

#include <absl/functional/function_ref.h>
#include <fmt/format.h>

#include <cmath>
#include <cstring>

#include "base/encoding.h"
#include "base/record_format.h"
#include "controller/pg_analysis.h"
#include "map/capacity_state.h"
#include "map/capacity_thresholds.h"

// Each value is an array in base64. These are the names:
//
//   factor             One StoredFactor.
//   daemons.FIRST_ID   The StoredDaemons of kDaemonGroupSize ids.
//   pgs.POOL.FIRST_PG  UsageModel::Pool::scaled_bytes of kPgGroupSize PGs.
namespace clustermap::controller {
namespace {

constexpr std::string_view kFactorName = map::kUsageFactorKey.substr(map::kStoredUsagePrefix.size());
constexpr std::string_view kDaemonsPrefix = "daemons.";
constexpr std::string_view kPgsPrefix = "pgs.";
constexpr uint32_t kDaemonGroupSize = 64;
constexpr uint32_t kPgGroupSize = 256;
// Of one call. A cell has 1,400 groups of 1 to 3 KiB.
constexpr size_t kMaxUpdateCount = 64;
// A figure is stored again after a change by this share: of the capacity for a daemon, and otherwise of itself.
constexpr double kTolerance = 0.01;
// Changes of a group of PGs by less than this share of the smallest daemon are not stored.
constexpr double kMinGroupChange = 0.001;

struct StoredFactor {
  double overhead_factor;
  uint64_t has_pg_sizes;
};
struct StoredDaemon {
  uint64_t id;
  uint64_t capacity_bytes;
  uint64_t other_bytes;
  uint64_t copy_bytes;
};

template <typename Element>
std::vector<Element> decode_array(std::string_view value) {
  const std::string bytes = decode_base64(value).value_or("");
  std::vector<Element> elements(bytes.size() / sizeof(Element));
  if (!elements.empty()) std::memcpy(elements.data(), bytes.data(), elements.size() * sizeof(Element));
  return elements;
}

// Calls `visit` with the rest of each name that starts with `prefix`, and with its value.
void visit_values(const RecordReader& records, std::string_view prefix,
                  absl::FunctionRef<void(std::string_view, std::string_view)> visit) {
  const std::string key_prefix = map::join_parts({map::kStoredUsagePrefix, prefix});
  records.scan_records(key_prefix, {}, [&](std::string_view key, std::string_view value) {
    visit(key.substr(key_prefix.size()), value);
    return true;
  });
}

// Compares the values that should be stored with those that are.
class UpdateList {
 public:
  explicit UpdateList(const RecordReader& records) {
    visit_values(records, "", [this](std::string_view name, std::string_view value) { stored_values_[name] = value; });
  }

  // `is_similar` takes the stored elements, of which there may be none.
  template <typename Element>
  void add_value(std::string_view name, std::span<const Element> elements, const auto& is_similar) {
    const auto stored = stored_values_.extract(name);
    if (bodies_.size() < kMaxUpdateCount && !is_similar(decode_array<Element>(stored ? stored.mapped() : "")))
      add_command(name, encode_base64({reinterpret_cast<const char*>(elements.data()), elements.size_bytes()}));
  }

  CommandBodies take_commands() && {
    for (const auto& [name, value] : stored_values_) {
      if (bodies_.size() < kMaxUpdateCount) add_command(name, "");
    }
    return std::move(bodies_);
  }

 private:
  void add_command(std::string_view name, std::string_view value) {
    bodies_.push_back(fmt::format(R"({{"type":"usage.store","name":"{}","value":"{}"}})", name, value));
  }

  std::map<std::string_view, std::string_view> stored_values_;  // By name, until add_value() names one.
  CommandBodies bodies_;
};

bool is_similar_daemon(const StoredDaemon& left, const StoredDaemon& right) {
  const auto is_near = [&](uint64_t StoredDaemon::* field, double tolerance) {
    return std::abs(static_cast<double>(left.*field) - static_cast<double>(right.*field)) <=
           tolerance * static_cast<double>(left.capacity_bytes);
  };
  // `copy_bytes` changes with every move, and only bounds what a returning daemon still has.
  return left.id == right.id && is_near(&StoredDaemon::capacity_bytes, kTolerance) &&
         is_near(&StoredDaemon::other_bytes, kTolerance) && is_near(&StoredDaemon::copy_bytes, 20 * kTolerance);
}

void add_daemons(UpdateList& updates, const UsageModel& model) {
  std::map<DaemonId, std::vector<StoredDaemon>> groups;
  for (const auto& [id, daemon] : model.daemons) {
    if (!daemon.is_estimated)
      groups[id - id % kDaemonGroupSize].push_back({id, daemon.capacity_bytes, daemon.other_bytes, daemon.copy_bytes});
  }
  for (auto& [first_id, daemons] : groups) {
    std::ranges::sort(daemons, {}, &StoredDaemon::id);
    updates.add_value<StoredDaemon>(fmt::format("{}{}", kDaemonsPrefix, first_id), daemons, [&](const auto& stored) {
      return std::ranges::equal(daemons, stored, is_similar_daemon);
    });
  }
}

void add_pgs(UpdateList& updates, PoolId pool_id, std::span<const float> scaled_bytes, double min_change_bytes) {
  for (size_t first_pg = 0; first_pg < scaled_bytes.size(); first_pg += kPgGroupSize) {
    const auto group = scaled_bytes.subspan(first_pg, std::min<size_t>(kPgGroupSize, scaled_bytes.size() - first_pg));
    const auto is_similar = [&](const std::vector<float>& stored) {
      double total_bytes = 0;
      double changed_bytes = 0;
      for (size_t index = 0; index < group.size(); ++index) {
        total_bytes += group[index];
        changed_bytes += std::abs(group[index] - (index < stored.size() ? stored[index] : 0));
      }
      return changed_bytes <= kTolerance * total_bytes ||
             changed_bytes <= min_change_bytes * static_cast<double>(scaled_bytes.size());
    };
    updates.add_value(fmt::format("{}{}.{}", kPgsPrefix, pool_id, map::format_key_number(first_pg)), group, is_similar);
  }
}

// Whether some daemon would exceed the move limit with a copy of every PG.
bool may_overfill(const RecordReader& records, const UsageModel& model) {
  double total_bytes = 0;
  for (const auto& [id, pool] : model.pools) total_bytes += pool.total_bytes;
  const double max_ratio = map::read_capacity_thresholds(records).move_limit_percent / 100.0;
  return total_bytes > 0 && std::ranges::any_of(model.daemons, [&](const auto& entry) {
           return static_cast<double>(entry.second.other_bytes) + total_bytes >
                  max_ratio * static_cast<double>(entry.second.capacity_bytes);
         });
}

}  // namespace

UsageModel read_stored_usage(const RecordReader& records) {
  UsageModel model;
  visit_values(records, kFactorName, [&](std::string_view, std::string_view value) {
    for (const StoredFactor& factor : decode_array<StoredFactor>(value)) {
      model.overhead_factor = std::isfinite(factor.overhead_factor) ? factor.overhead_factor : 0;
      model.has_pg_sizes = factor.has_pg_sizes != 0;
    }
  });
  visit_values(records, kDaemonsPrefix, [&](std::string_view, std::string_view value) {
    for (const StoredDaemon& daemon : decode_array<StoredDaemon>(value))
      model.daemons[daemon.id] = {std::max<uint64_t>(daemon.capacity_bytes, 1), daemon.other_bytes, daemon.copy_bytes};
  });
  visit_values(records, kPgsPrefix, [&](std::string_view name, std::string_view value) {
    const size_t separator = name.find('.');
    const uint32_t first_pg = map::parse_key_number(name.substr(separator + 1));
    if (first_pg > kMaxAnalyzedPgCount) return;
    // A group that is absent had too little data to be stored.
    std::vector<float>& scaled_bytes = model.pools[map::parse_key_number(name.substr(0, separator))].scaled_bytes;
    scaled_bytes.resize(first_pg);
    for (const float byte_count : decode_array<float>(value))
      scaled_bytes.push_back(std::isfinite(byte_count) ? byte_count : UsageModel::kUnknownBytes);
  });
  return model;
}

CommandBodies list_usage_updates(const RecordReader& records, const UsageModel& model) {
  if (!has_record_format_6(records) || !model.is_complete || model.daemons.empty()) return {};
  UpdateList updates(records);
  if (may_overfill(records, model)) {
    updates.add_value<char>(map::kMayOverfillKey.substr(map::kStoredUsagePrefix.size()), std::string_view("1"),
                            [](const auto& stored) { return !stored.empty(); });
  }
  uint64_t min_capacity_bytes = UINT64_MAX;
  for (const auto& [id, daemon] : model.daemons)
    min_capacity_bytes = std::min(min_capacity_bytes, daemon.capacity_bytes);
  const double min_change_bytes = kMinGroupChange * static_cast<double>(min_capacity_bytes);
  // The factor of nearly empty pools changes with every write.
  if (std::ranges::any_of(model.pools,
                          [&](const auto& entry) { return entry.second.total_bytes > min_change_bytes; })) {
    const StoredFactor factor{model.overhead_factor, model.has_pg_sizes ? 1U : 0U};
    updates.add_value<StoredFactor>(kFactorName, {&factor, 1}, [&](const auto& stored) {
      return stored.size() == 1 && stored[0].has_pg_sizes == factor.has_pg_sizes &&
             std::abs(stored[0].overhead_factor - factor.overhead_factor) <= kTolerance * factor.overhead_factor;
    });
  }
  add_daemons(updates, model);
  for (const auto& [id, pool] : model.pools)
    add_pgs(updates, id, pool.scaled_bytes, min_change_bytes / std::max(model.overhead_factor, 1.0));
  return std::move(updates).take_commands();
}

}  // namespace clustermap::controller
