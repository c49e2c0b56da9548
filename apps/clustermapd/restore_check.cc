#include "restore_check.h"

#include <span>

#include "canary/probes.h"
#include "write_check.h"

namespace clustermap::server {
namespace {

using Record = std::pair<std::string_view, std::string_view>;

// As in the largest batch.
constexpr int kMaxWriteCount = 1000;
// Of CPU time without progress to another record.
constexpr std::chrono::seconds kCpuLimit{10};

bool try_check_records(std::span<const Record> records) {
  const auto check_records = [records] {
    Writes writes;
    const Writes* const commands[] = {&writes};
    for (const auto& [key, value] : records) {
      add_write(writes, key, value);
      if (writes.size() < kMaxWriteCount) continue;
      get_write_check().check_records(commands);
      writes.Clear();
    }
    get_write_check().check_records(commands);
  };
  return canary::try_run_child(check_records, kCpuLimit);
}

}  // namespace

std::optional<std::string> find_failing_key(const RecordSet& records) {
  // The key is empty if a child fails even without a record, which says nothing about them.
  if (auto key = canary::find_poison_key({.records = records})) return key->empty() ? std::nullopt : key;

  std::vector<Record> all_records;
  all_records.reserve(records.get_record_count());
  records.scan_records({}, {}, [&](std::string_view key, std::string_view value) {
    all_records.emplace_back(key, value);
    return true;
  });
  std::span<const Record> candidates = all_records;
  if (candidates.empty() || try_check_records(candidates)) return std::nullopt;
  while (candidates.size() > 1) {
    const auto first_half = candidates.first(candidates.size() / 2);
    candidates = try_check_records(first_half) ? candidates.subspan(first_half.size()) : first_half;
  }
  if (try_check_records(candidates)) return std::nullopt;
  return std::string(candidates[0].first);
}

}  // namespace clustermap::server
