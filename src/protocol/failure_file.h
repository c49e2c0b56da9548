#pragma once

#include <array>
#include <cstring>
#include <map>

#include "protocol/quarantine.h"

// The file in which the processes of a node store their failures. See quarantine.h.
namespace clustermap {

// An entry of the file. A signal handler writes it, so its size is fixed.
struct Failure {
  int64_t executable_time_ns = 0;
  int64_t time_s = 0;
  uint64_t input_hash = 0;    // In a role, hash_value(). Otherwise the sum of hash_record() over the input.
  uint32_t record_count = 0;  // 0 if indexing has failed outside of any record.
  uint32_t value_bytes = 0;   // Only in a role.
  QuarantineScope scope{};
  std::array<char, 1023> label{};  // In a role, the `kind` of decode_hook. Otherwise the key of the first record.

  std::string_view get_label() const { return {label.data(), strnlen(label.data(), label.size())}; }
};

inline bool is_role(QuarantineScope scope) { return scope >= QuarantineScope::kSubscriber; }
inline uint64_t hash_value(std::string_view value) { return std::hash<std::string_view>()(value); }
inline uint64_t hash_record(std::string_view key, std::string_view value) {
  return 31 * hash_value(key) + hash_value(value);
}
// Returns a prefix such as "a/block/".
inline std::string_view get_key_kind(std::string_view key) { return key.substr(0, key.find('/', 2) + 1); }

// The failures in one scope, in the order of the file.
class ScopeFailures {
 public:
  // All records of the kind of `failure` are quarantined until `end_time_s`, so that their number does not matter.
  struct Suspension {
    Failure failure;
    int64_t end_time_s;
  };

  void add_failure(const Failure& failure);

  size_t get_count() const { return count_; }
  bool has_recent_failure() const;
  bool has_failure_without_record() const { return has_failure_without_record_; }
  bool is_quarantined(uint64_t input_hash) const;
  // One failure of each input that has two.
  const std::vector<Failure>& get_quarantined() const { return quarantined_; }
  // Returns nullopt unless many single records have failed within the last minute.
  std::optional<Suspension> find_suspension() const;

 private:
  size_t count_ = 0;
  bool has_failure_without_record_ = false;
  int64_t latest_time_s_ = 0;
  std::map<uint64_t, int> counts_;  // By input hash.
  std::vector<Failure> quarantined_;
  std::vector<Failure> single_failures_;
};

class FailureFile {
 public:
  // Loads the failures of this executable. A file that cannot be read has none.
  explicit FailureFile(std::filesystem::path path);

  ScopeFailures& get_failures(QuarantineScope scope) { return scopes_[static_cast<size_t>(scope)]; }
  const auto& get_scopes() const { return scopes_; }
  // Allocates blocks after the end of the file, so that append_failure() also succeeds on a full file system. An error
  // is ignored, because it must not prevent the start of the process.
  void reserve_space() const;
  // Sets the times of `failure`, and writes it to the file only. Async-signal-safe.
  void append_failure(Failure& failure) const;

 private:
  std::filesystem::path path_;
  int64_t executable_time_ns_;
  std::array<ScopeFailures, static_cast<size_t>(QuarantineScope::kRelay) + 1> scopes_;
};

// Returns the key under `prefix` of the record that `failure`, which is that of a role, has named. It scans `records`,
// because the decoder does not know the key.
std::optional<std::string> find_failed_key(const Failure& failure, const RecordReader& records,
                                           std::string_view prefix = {});

}  // namespace clustermap
