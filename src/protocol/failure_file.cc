#include "protocol/failure_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <ctime>
#include <tuple>

#include "os/files.h"
#include "os/system_call.h"

namespace clustermap {
namespace {

struct ScopeDescription {
  const char* name;
  const char* consequence;
};

// In the order of QuarantineScope.
constexpr ScopeDescription kScopes[] = {
    {"epoch", "subscribers need a snapshot after its epoch"},
    {"delta", "subscribers need a snapshot after its epoch"},
    {"snapshot", "the feed is blocked for every subscriber that needs a snapshot, and backups fail"},
    {"subscriber", "no epoch that needs it is published, and its identity is not admitted"},
    {"gateway", "its item is undecodable, and requests that depend on it fail"},
    {"controller", "a fence there does not expire, and a daemon's state does not change automatically"},
    {"relay", "its identity is not admitted"}};
constexpr int64_t kRecentFailureSeconds = 60;
// More recent failures on single records of one scope start a ScopeFailures::Suspension.
constexpr size_t kMaxRecentFailureCount = 6;

bool is_recent(int64_t time_s) { return std::abs(time(nullptr) - time_s) < kRecentFailureSeconds; }

int64_t get_executable_time_ns() {
  struct stat status = {};
  check_system_call(stat("/proc/self/exe", &status), "stat");
  return status.st_mtim.tv_sec * 1'000'000'000 + status.st_mtim.tv_nsec;
}

std::vector<Failure> read_failures(const std::filesystem::path& path) try {
  if (!std::filesystem::exists(path)) return {};
  const std::string contents = os::read_file(path);
  std::vector<Failure> failures(contents.size() / sizeof(Failure));
  std::copy_n(contents.data(), failures.size() * sizeof(Failure), reinterpret_cast<char*>(failures.data()));
  return failures;
} catch (const std::system_error&) {
  return {};
}

// Returns the first key of the input of `failure`, or nullopt if `records` no longer contain that input.
std::optional<std::string> find_input_key(const Failure& failure, const RecordReader& records) {
  if (is_role(failure.scope)) return find_failed_key(failure, records);
  const std::string_view key = failure.get_label();
  const auto value = records.find_record(key);
  if (!value || (failure.record_count == 1 && hash_record(key, *value) != failure.input_hash)) return std::nullopt;
  return std::string(key);
}

}  // namespace

void ScopeFailures::add_failure(const Failure& failure) {
  ++count_;
  latest_time_s_ = failure.time_s;
  has_failure_without_record_ |= failure.record_count == 0;
  if (failure.record_count == 0) return;
  // Several processes may fail on one input at once, so only its first two failures count.
  const int count = ++counts_[failure.input_hash];
  if (count == 2) quarantined_.push_back(failure);
  if (count <= 2 && failure.record_count == 1) single_failures_.push_back(failure);
}

bool ScopeFailures::has_recent_failure() const { return is_recent(latest_time_s_); }

bool ScopeFailures::is_quarantined(uint64_t input_hash) const {
  const auto entry = counts_.find(input_hash);
  return entry != counts_.end() && entry->second >= 2;
}

std::optional<ScopeFailures::Suspension> ScopeFailures::find_suspension() const {
  if (single_failures_.size() <= kMaxRecentFailureCount) return std::nullopt;
  const int64_t first_time_s = single_failures_[single_failures_.size() - 1 - kMaxRecentFailureCount].time_s;
  if (!is_recent(first_time_s)) return std::nullopt;
  return Suspension{single_failures_.back(), first_time_s + kRecentFailureSeconds};
}

FailureFile::FailureFile(std::filesystem::path path)
    : path_(std::move(path)), executable_time_ns_(get_executable_time_ns()) {
  static_assert(std::size(kScopes) == std::tuple_size_v<decltype(scopes_)>);
  for (const Failure& failure : read_failures(path_)) {
    if (failure.executable_time_ns == executable_time_ns_ && static_cast<size_t>(failure.scope) < scopes_.size()) {
      get_failures(failure.scope).add_failure(failure);
    }
  }
}

void FailureFile::reserve_space() const {
  constexpr off_t kReservedBytes = 64 * sizeof(Failure);
  struct stat status = {};
  if (stat(path_.c_str(), &status) == 0 && status.st_blocks * S_BLKSIZE >= status.st_size + kReservedBytes) return;
  const int descriptor = open(path_.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600);
  if (descriptor < 0) return;
  std::ignore = fallocate(descriptor, FALLOC_FL_KEEP_SIZE, status.st_size, kReservedBytes);
  close(descriptor);
}

void FailureFile::append_failure(Failure& failure) const {
  failure.executable_time_ns = executable_time_ns_;
  failure.time_s = time(nullptr);
  const int descriptor = open(path_.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600);
  // A partial entry would shift all later ones.
  const off_t size = lseek(descriptor, 0, SEEK_END);
  if (size % sizeof failure != 0) std::ignore = ftruncate(descriptor, size - static_cast<off_t>(size % sizeof failure));
  std::ignore = write(descriptor, &failure, sizeof failure);
  close(descriptor);
}

std::optional<std::string> find_failed_key(const Failure& failure, const RecordReader& records,
                                           std::string_view prefix) {
  std::optional<std::string> failed_key;
  records.scan_records(prefix, {}, [&](std::string_view key, std::string_view value) {
    if (value.size() == failure.value_bytes && hash_value(value) == failure.input_hash) failed_key = key;
    return !failed_key;
  });
  return failed_key;
}

std::string_view get_name(QuarantineScope scope) { return kScopes[static_cast<size_t>(scope)].name; }

std::vector<QuarantinedInput> list_quarantined_inputs(const std::filesystem::path& file, const RecordReader& records) {
  std::vector<QuarantinedInput> inputs;
  const FailureFile failure_file(file);
  for (const ScopeFailures& failures : failure_file.get_scopes()) {
    const std::vector<Failure>& quarantined = failures.get_quarantined();
    for (auto failure = quarantined.begin(); failure != quarantined.end(); ++failure) {
      // A later failure on a single record has named the cause of one on several.
      if (failure->record_count > 1 && std::ranges::count(failure, quarantined.end(), 1U, &Failure::record_count) > 0) {
        continue;
      }
      if (auto key = find_input_key(*failure, records)) inputs.push_back({failure->scope, *key, failure->record_count});
    }
    if (const auto suspension = failures.find_suspension()) {
      const std::string key = find_input_key(suspension->failure, records).value_or("");
      inputs.push_back({suspension->failure.scope, std::string(get_key_kind(key)), 0});
    }
  }
  return inputs;
}

std::string describe_input(const QuarantinedInput& input) {
  const std::string subject = input.record_count == 0   ? "for a minute all records under"
                              : input.record_count == 1 ? "the record"
                                                        : fmt::format("{} records from", input.record_count);
  return fmt::format("native code failed twice in the scope '{}', which now refuses {} {:?}, so {}",
                     get_name(input.scope), subject, input.first_key,
                     kScopes[static_cast<size_t>(input.scope)].consequence);
}

}  // namespace clustermap
