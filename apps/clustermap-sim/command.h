#pragma once

#include <array>
#include <string>
#include <vector>

#include "base/ids.h"
#include "clustermap-sim/options.h"

namespace clustermap::sim {

// No record's key may contain this: only commands that must not be applied name it.
inline constexpr std::string_view kForbiddenName = "sim-never-applied";

// What an applied command does to one record.
struct Effect {
  enum class Operation {
    kPut,
    kCreate,  // The command is rejected if the record exists.
    kDelete,  // The command is rejected unless the record exists.
  };
  Operation operation;
  std::string key;
  std::optional<uint64_t> marker{};  // The expected result of read_marker().
};

// Returns the field that the workload varies in the record, or nullopt if it varies none or the record is malformed.
std::optional<uint64_t> read_marker(std::string_view key, std::string_view value);

enum class Expectation {
  kValid,     // Applied, or rejected as its effects say.
  kRefused,   // Refused without a fault.
  kRejected,  // Rejected without a fault.
  kFaultBeforeCommit,
  kFaultAfterCommit,
};

enum class CommandStatus { kApplied, kRejected, kRefused, kUnknown };
inline constexpr std::array<std::string_view, 4> kStatusNames{"applied", "rejected", "refused", "unknown"};

struct Outcome {
  CommandStatus status = CommandStatus::kUnknown;
  // The service lacked quorum or capacity, so the status says nothing about the command itself.
  bool is_unavailable = false;
  std::string error_code{};
  std::string error_message{};
  CommandIndex log_index = 0;
  EpochNumber epoch = 0;
  uint32_t member_mask = 0;  // Bit N is set if an attempt went to the member at index N of client.toml.
};

// A set of commands that the second principal sends at one time.
enum class MassChange { kNone, kFence, kReweight, kSiteFence, kEvacuation };

struct Command {
  std::string body;
  Expectation expectation = Expectation::kValid;
  std::vector<Effect> effects{};
  bool is_fence = false;
  bool is_burst = false;  // Sent by the second principal, and excluded from the latencies.
  MassChange mass_change = MassChange::kNone;
  std::string request_id{};
  TimeNs scheduled_time = 0;
  TimeNs answer_time = 0;
  Outcome outcome{};

  bool is_applied() const { return outcome.status == CommandStatus::kApplied; }
};

// Names the request id, the outcome and the start of the body.
std::string describe_command(const Command& command);

}  // namespace clustermap::sim
