#pragma once

#include <array>
#include <span>

#include "module/abi.h"
#include "protocol/worker.pb.h"
#include "sandbox/engine.h"
#include "sandbox/record_view.h"
#include "sandbox/write_layer.h"

namespace clustermap::sandbox {

// The version of the records that a dry run writes. Like the index of a real command, it differs from every stored
// version and from 0, which stands for an absent record.
inline constexpr uint64_t kDryRunCommandIndex = (uint64_t{1} << 53) - 1;

// Indexed by abi::Stage. These names are part of recorded results.
inline constexpr std::array kStageNames = {"validate", "dry_run", "apply", "query", "check_map"};

// The host's side of one invocation: implements the imports of module/abi.h and collects their effects.
class HostCalls final : public HostCallHandler {
 public:
  // `records`, `invocation` and `body` must outlive this object. `body` replaces the body of the invocation's command.
  HostCalls(const HostInterface& interface, const RecordView& records, const pb::Invocation& invocation,
            abi::Operation operation, std::string_view body);

  std::optional<uint64_t> handle_call(HostCall call, const HostCallArguments& arguments, char* memory,
                                      size_t memory_size, int64_t& fuel) override;

  uint32_t get_input_size() const;
  uint64_t get_fuel_limit() const { return fuel_limit_; }
  // What the limit lacks of the module's request, because the leader admitted the command with less.
  uint64_t get_withheld_fuel() const { return withheld_fuel_; }
  bool is_priority() const { return is_priority_; }
  abi::Stage get_stage() const { return stage_; }
  // The stage at the latest host call of this process, for a handler of fatal signals.
  static abi::Stage get_latest_stage() { return latest_stage; }
  // Set if a host call trapped.
  std::optional<abi::FaultKind> get_fault_kind() const { return fault_kind_; }
  std::string take_output(abi::Channel channel) { return std::move(outputs_[static_cast<size_t>(channel)]); }
  // Omits the writes that change nothing.
  size_t count_published_bytes() const { return writes_.count_published_bytes(); }
  bool has_written_key(bool (*matches_key)(std::string_view)) const {
    return std::ranges::any_of(writes_.entries, [&](const auto& entry) { return matches_key(entry.first); });
  }
  void take_writes(Writes& writes) { writes_.take_changes(records_, writes); }
  pb::Reproducer make_reproducer() const;

 private:
  uint64_t dispatch_call(HostCall call, const HostCallArguments& arguments);
  void charge_fuel(uint64_t fuel);
  std::span<char> get_guest_range(uint64_t address, uint64_t size) const;
  std::string_view read_guest_bytes(uint64_t address, uint64_t size);
  void write_guest_bytes(uint64_t address, std::string_view bytes);
  std::array<std::string_view, 5> get_input_parts() const;

  void read_input(uint64_t address);
  int32_t get_record(std::string_view key, uint64_t address, uint64_t capacity);
  int32_t seek_key(std::string_view key, uint64_t prefix_size, uint64_t address);
  void write_record(std::string_view key, std::optional<std::string_view> value);
  void write_output(abi::Channel channel, std::string_view data);
  void add_fuel(uint64_t fuel);
  void log_read_key(std::string_view key);

  static inline volatile abi::Stage latest_stage = abi::Stage::kValidate;

  const HostInterface& interface_;
  const RecordView& records_;
  const pb::Invocation& invocation_;
  std::string_view body_;
  std::string_view evidence_;
  abi::InputHeader header_;
  abi::Stage stage_;
  uint64_t max_fuel_;
  uint64_t fuel_limit_;
  bool is_priority_ = false;
  bool has_added_fuel_ = false;
  uint64_t withheld_fuel_ = 0;
  std::optional<abi::FaultKind> fault_kind_;
  WriteLayer writes_;
  size_t write_set_bytes_ = 0;
  std::array<std::string, static_cast<size_t>(abi::Channel::kTraits) + 1> outputs_;
  std::string read_keys_;  // One frame per key.

  // Valid during a call.
  std::span<char> memory_;
  int64_t fuel_ = 0;
};

}  // namespace clustermap::sandbox
