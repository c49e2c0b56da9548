#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/evidence.h"
#include "base/ids.h"
#include "base/result.h"
#include "map/record_codec.h"
#include "module/abi.h"
#include "module/host_records.h"

namespace clustermap::module {

struct DerivedChange;

// The reads and writes of one request. Every write also updates the index entries, counters and host summaries of its
// record.
class Transaction : public HostRecords {
 public:
  // An absent value means that the record did not exist, or is deleted.
  struct Change {
    std::string key;
    std::optional<std::string> previous_value;
    std::optional<std::string> value;
  };

  explicit Transaction(const abi::InputHeader& header) : header_(header) {}

  const abi::InputHeader& get_header() const { return header_; }
  size_t get_written_bytes() const { return written_bytes_; }
  // In write order, without derived records.
  std::span<const Change> get_changes() const { return changes_; }

  // Sets the version of `object`, such as an fb::DaemonT, and writes it, unless only the version would change.
  Status put_record(std::string_view key, auto& object) {
    object.version = header_.command_index;
    return write_record(key, map::encode_record(object));
  }
  Status delete_record(std::string_view key) { return write_record(key, std::nullopt); }
  // Deletes the records that visit_records selects with `prefix`.
  Status delete_records(std::string_view prefix);
  // Writes, and then returns check_work_limits().
  Status write_record(std::string_view key, std::optional<std::string> value);
  // Gives each record that several writes have returned to its initial content its initial version too. The host drops
  // a write that equals the stored value, so a request that changes nothing makes no epoch.
  void restore_unchanged_versions();
  // Returns `limit_exceeded` once the request has exceeded kMaxWrittenBytes, kMaxReplacedBytes, kMaxReadCount or
  // kMaxUsedFuel.
  Status check_work_limits() const;
  // Writes or deletes a derived record, which is not listed as a change.
  void send_write(std::string_view key, std::optional<std::string_view> value);
  void add_to_totals(const DerivedChange& derived);

  // See base/evidence.h. The handlers add the preconditions.
  abi::Claims preconditions;
  std::string_view evidence;
  // Those that the request has allocated, in the order of its commands.
  std::vector<uint64_t> snapshot_ids;
  // See module/instance_fences.h. By client, a lower bound of the keys of its fences, or nullopt if it has none.
  std::map<std::string, std::optional<std::string>, std::less<>> fence_key_bounds;
  // See module/tenants.h. The pools in which only clients of the caller have namespaces.
  std::set<PoolId> unshared_pool_ids;

 private:
  const abi::InputHeader& header_;
  std::vector<Change> changes_;
  size_t written_bytes_ = 0;
  size_t replaced_bytes_ = 0;
};

Error make_work_limit_error();

}  // namespace clustermap::module
