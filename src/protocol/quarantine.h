#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <string>
#include <system_error>
#include <vector>

#include "protocol/epoch_codec.h"

// A bug in native code that a committed record triggers would end the same process on every member at every start.
// A process that fails inside try_process_*() therefore records its input before it exits. After two such failures the
// input is quarantined: its successors skip that step for it, until the record or the executable changes.
namespace clustermap {

enum class NativeStep : uint8_t {
  kEpoch,     // A replica encodes the delta of an epoch.
  kDelta,     // A relay encodes it for subscribers.
  kSnapshot,  // Any process encodes a chunk of a snapshot.
  kIndex,     // An agent or a canary indexes an epoch.
  kResponse,  // A gateway formats a change as JSON.
  kTimer,     // A controller scans records.
};

std::string_view get_name(NativeStep step);

struct QuarantinedInput {
  NativeStep step;
  std::string first_key;
  size_t record_count;  // 0 for all records whose keys start with `first_key`.
};

// Loads the failures in `file`, and appends to it those of this process: an exception that is no lack of a resource, a
// fatal signal, or over 2 s of CPU time in one call. Without this call, nothing is recorded or skipped.
// Returns the inputs that are quarantined.
std::vector<QuarantinedInput> enable_quarantine(const std::filesystem::path& file);

bool is_quarantined(NativeStep step, std::string_view key, std::string_view value);

// Whether `records` still have a record on which an earlier process has failed in `step`, even once. Returns nullopt if
// no failure has named a record, or if such a record has another value now, which may fail too.
std::optional<bool> has_failed_record(NativeStep step, const RecordReader& records);

// Calls `process` and returns true, unless the record is quarantined.
bool try_process_record(NativeStep step, std::string_view key, std::string_view value,
                        const std::function<void()>& process);

// Calls `process` with `writes` and returns true, unless they are quarantined or contain a record that is. After a
// recent failure of `step`, `process_alone` first gets each write by itself, so that the next failure names one record.
bool try_process_writes(NativeStep step, const Writes& writes, const std::function<void()>& process,
                        const std::function<void(const Writes&)>& process_alone = {});

// Runs `process`, which calls try_process_record() for each record, as the step kIndex. It aborts only after
// `cpu_limit` of CPU time without a record, so no size of the input is a failure. The caller handles exceptions.
// `on_failure` runs in a signal handler, before the process ends and after 1 s of CPU time without a record.
void run_index_step(const std::function<void()>& process, std::chrono::milliseconds cpu_limit,
                    const std::function<void()>& on_failure = {});

// Serializes `delta` as the step kEpoch, or returns nullopt if it is quarantined. Only a stray access to memory ends
// the process. After any other failure the call is abandoned, which is safe because it takes no lock and writes only to
// its output.
std::optional<std::string> try_serialize_epoch(const pb::EpochDelta& delta);

// Returns the encoding of `delta`, or nullopt if it is quarantined.
template <typename Encoder>
auto try_encode_delta(NativeStep step, const pb::EpochDelta& delta, const Encoder& encode) {
  std::optional<decltype(encode(delta))> encoded;
  const auto encode_alone = [&](const Writes& writes) {
    pb::EpochDelta part;
    *part.mutable_writes() = writes;
    encode(part);
  };
  try_process_writes(step, delta.writes(), [&] { encoded = encode(delta); }, encode_alone);
  return encoded;
}

// For a caller that has no result without the step.
struct QuarantineError : std::system_error {
  explicit QuarantineError(NativeStep step);
};

// Lists the inputs in `file` that `records` still contain. Several records count while their first exists and
// none of them has been named.
std::vector<QuarantinedInput> list_quarantined_inputs(const std::filesystem::path& file, const RecordReader& records);
std::string describe_input(const QuarantinedInput& input);

// Null except in test builds, where it runs as part of each step, for each record.
extern void (*inject_native_bug)(NativeStep step, std::string_view key, std::string_view value);

}  // namespace clustermap
