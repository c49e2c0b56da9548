#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <string>
#include <system_error>
#include <vector>

#include "protocol/epoch_codec.h"

// A bug in native code that a committed record triggers would end the same process on every member at every start.
// A failing process therefore stores which record it was working on, and two such failures quarantine that record until
// it or the executable changes.
//
// Native code reads the fields of a record only through map::decode_record(). A failure is attributed to the record
// that its thread has decoded last, until finish_decoding(). In the role that has failed, a quarantined record then
// decodes as malformed. The code that encodes deltas and snapshots reads no field, and names its input itself.
namespace clustermap {

// The code that a failure quarantines a record from. The record stays available to all other code.
enum class QuarantineScope : uint8_t {
  kEpoch,     // A replica encodes the delta of an epoch.
  kDelta,     // A relay encodes it for subscribers.
  kSnapshot,  // Any process encodes a chunk of a snapshot.
  // The others are roles, and cover every decoding in such a process.
  kSubscriber,  // An agent or a canary.
  kGateway,
  kController,
  kRelay,
};

std::string_view get_name(QuarantineScope scope);

struct QuarantinedInput {
  QuarantineScope scope;
  std::string first_key;
  size_t record_count;  // 0 for all records whose keys start with `first_key`.
};

// Loads the failures in `file`, and appends to it those of this process: a fatal signal, an endless loop, or an
// exception that is passed to record_exception(). Without this call, nothing is recorded or quarantined. A process that
// decodes no record passes no `role`. Returns the number of failures that this executable has had in `role`.
//
// After many recent failures, all records of that kind are quarantined for a minute. SIGALRM then ends the process, so
// that nothing which it has derived without them outlasts their quarantine.
size_t enable_quarantine(const std::filesystem::path& file, std::optional<QuarantineScope> role);

// Attributes no later failure of this thread to the records that it has decoded so far. Event loops call it after each
// event.
void finish_decoding();

// Records the exception that is being handled as a failure, unless it reports a lack of resources. Call it before the
// exception ends the process.
void record_exception();

// Whether the record with `value` is quarantined in this process's role, apart from a quarantine of its whole kind.
bool is_quarantined(std::string_view value);

// Returns `unavailable` while this process refuses to decode a record of the sections topology and pools in
// `records`. An answer that is derived from all daemons or pools, such as that of a barrier, would silently omit it.
Status check_placement_inputs(const RecordReader& records);

// Runs `process`, which indexes a map. An index without a record would give wrong placements, so decoding a quarantined
// record throws std::runtime_error here. The process aborts after 2 s of CPU time on one record, and after `cpu_limit`
// without a record, so no size of the input is a failure. The caller handles exceptions.
// `on_failure` runs in a signal handler, before the process ends and after 1 s of CPU time without progress.
void run_indexing(const std::function<void()>& process, std::chrono::milliseconds cpu_limit,
                  const std::function<void()>& on_failure = {});

// Whether run_indexing() has ended an earlier process outside of any record, so that no quarantine prevents a
// repetition.
bool has_failure_without_record();

// Calls `encode` with `writes` and returns true, unless they are quarantined or contain a record that is. After a
// recent failure in `scope`, `encode_alone` first gets each write by itself, so that the next failure names one record.
bool try_encode_writes(QuarantineScope scope, const Writes& writes, const std::function<void()>& encode,
                       const std::function<void(const Writes&)>& encode_alone = {});

// Serializes `delta` in the scope kEpoch, or returns nullopt if it is quarantined. Only a stray access to memory ends
// the process. After any other failure the call is abandoned, which is safe because it takes no lock and writes only to
// its output.
std::optional<std::string> try_serialize_epoch(const pb::EpochDelta& delta);

// Returns the encoding of `delta`, or nullopt if it is quarantined.
template <typename Encoder>
auto try_encode_delta(const pb::EpochDelta& delta, const Encoder& encode) {
  std::optional<decltype(encode(delta))> encoded;
  const auto encode_alone = [&](const Writes& writes) {
    pb::EpochDelta part;
    *part.mutable_writes() = writes;
    encode(part);
  };
  try_encode_writes(QuarantineScope::kDelta, delta.writes(), [&] { encoded = encode(delta); }, encode_alone);
  return encoded;
}

// Reports that a snapshot cannot be encoded.
struct QuarantineError : std::system_error {
  QuarantineError();
};

// Lists the inputs in `file` that `records` still contain. Several records count while their first exists and
// none of them has been named.
std::vector<QuarantinedInput> list_quarantined_inputs(const std::filesystem::path& file, const RecordReader& records);
std::string describe_input(const QuarantinedInput& input);

// Null except in test builds, where it runs for each record that is encoded, decoded or indexed at `site`.
extern void (*inject_native_bug)(std::string_view site, std::string_view key, std::string_view value);

}  // namespace clustermap
