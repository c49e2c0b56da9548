#include "sandbox/host_calls.h"

#include <sys/auxv.h>
#include <sys/mman.h>

#include <cstring>
#include <set>

#include "protocol/framing.h"

namespace clustermap::sandbox {
namespace {

using abi::FaultKind;

constexpr size_t kMaxReproducerBytes = 32 << 10;

// Unwinds one host call. It never crosses the module's stack frames.
struct HostTrap {
  FaultKind kind;
};

template <typename Enum>
Enum parse_enum(uint64_t value, Enum last_value) {
  if (value > static_cast<uint64_t>(last_value)) throw HostTrap{FaultKind::kInvalidHostCall};
  return static_cast<Enum>(value);
}

abi::Stage get_first_stage(abi::Operation operation) {
  if (operation == abi::Operation::kApply) return abi::Stage::kApply;
  if (operation == abi::Operation::kQuery) return abi::Stage::kQuery;
  return operation >= abi::Operation::kCheckMap ? abi::Stage::kCheckMap : abi::Stage::kValidate;
}

void crash_worker() {
  *static_cast<volatile char*>(mmap(nullptr, 1, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)) = 0;
}

uint64_t get_process_random() {
  // The kernel's bytes also seed the stack protector, so only their hash is disclosed.
  const auto* seed = reinterpret_cast<const char*>(getauxval(AT_RANDOM));  // NOLINT(performance-no-int-to-ptr)
  return std::hash<std::string_view>()(to_view(compute_sha256({{seed, 16}})));
}

}  // namespace

HostCalls::HostCalls(const HostInterface& interface, const RecordView& records, const pb::Invocation& invocation,
                     abi::Operation operation, std::string_view body)
    : interface_(interface),
      records_(records),
      invocation_(invocation),
      body_(body),
      evidence_(invocation.command().evidence()),
      header_{.command_index = operation == abi::Operation::kAdmit || operation == abi::Operation::kPreview
                                   ? kDryRunCommandIndex
                                   : invocation.command_index(),
              .epoch = invocation.epoch(),
              .timestamp_ms = invocation.timestamp_ms(),
              .operation = operation,
              .principal_size = static_cast<uint32_t>(invocation.command().principal().size()),
              .credential_size = static_cast<uint32_t>(invocation.command().credential().size()),
              .body_size = static_cast<uint32_t>(body.size())},
      stage_(get_first_stage(operation)),
      max_fuel_(operation == abi::Operation::kAdmit || operation == abi::Operation::kApply ? abi::kMaxCommandFuel
                                                                                           : abi::kMaxFuel),
      fuel_limit_(
          std::min(abi::kBaseFuel + abi::kFuelPerBodyByte * body.size() + abi::kFuelPerEvidenceByte * evidence_.size(),
                   max_fuel_)) {}

std::optional<uint64_t> HostCalls::handle_call(HostCall call, const HostCallArguments& arguments, char* memory,
                                               size_t memory_size, int64_t& fuel) {
  memory_ = {memory, memory_size};
  fuel_ = fuel;
  latest_stage = stage_;
  std::optional<uint64_t> result;
  try {
    charge_fuel(interface_.call_fuel);
    result = dispatch_call(call, arguments);
  } catch (const HostTrap& trap) {
    fault_kind_ = trap.kind;
  }
  fuel = fuel_;
  return result;
}

uint64_t HostCalls::dispatch_call(HostCall call, const HostCallArguments& arguments) {
  const auto& values = arguments.values;
  switch (call) {
    case kReadInputCall:
      read_input(values[0]);
      break;
    case kGetRecordCall:
      return get_record(read_guest_bytes(values[0], values[1]), values[2], values[3]);
    case kSeekKeyCall:
      return seek_key(read_guest_bytes(values[0], values[1]), values[2], values[3]);
    case kPutRecordCall: {
      // Each read can trap, so their order must not be left to the compiler.
      const std::string_view key = read_guest_bytes(values[0], values[1]);
      write_record(key, read_guest_bytes(values[2], values[3]));
      break;
    }
    case kDeleteRecordCall:
      write_record(read_guest_bytes(values[0], values[1]), std::nullopt);
      break;
    case kWriteOutputCall: {
      const abi::Channel channel = parse_enum(values[0], interface_.last_channel);
      write_output(channel, read_guest_bytes(values[1], values[2]));
      break;
    }
    case kEnterStageCall:
      stage_ = parse_enum(values[0], abi::Stage::kCheckMap);
      break;
    case kAddFuelCall:
      add_fuel(values[0]);
      break;
    case kRaiseFaultCall:
      throw HostTrap{parse_enum(values[0], FaultKind::kInvalidHostCall)};
    case kCrashWorkerCall:
      crash_worker();
      break;
    case kGetProcessRandomCall:
      return get_process_random();
    case kGetUsedFuelCall:
      return fuel_limit_ - fuel_;
    case kDeclarePriorityCall:
      is_priority_ = true;
      break;
  }
  return 0;
}

void HostCalls::charge_fuel(uint64_t fuel) {
  fuel_ -= static_cast<int64_t>(fuel);
  if (fuel_ < 0) throw HostTrap{FaultKind::kFuelExhausted};
}

std::span<char> HostCalls::get_guest_range(uint64_t address, uint64_t size) const {
  if (address > memory_.size() || size > memory_.size() - address) throw HostTrap{FaultKind::kOutOfBounds};
  return memory_.subspan(address, size);
}

std::string_view HostCalls::read_guest_bytes(uint64_t address, uint64_t size) {
  const std::span<char> range = get_guest_range(address, size);
  charge_fuel(size / abi::kBytesPerFuel);
  return {range.data(), range.size()};
}

void HostCalls::write_guest_bytes(uint64_t address, std::string_view bytes) {
  const std::span<char> range = get_guest_range(address, bytes.size());
  charge_fuel(bytes.size() / abi::kBytesPerFuel);
  bytes.copy(range.data(), range.size());
}

std::array<std::string_view, 5> HostCalls::get_input_parts() const {
  return {std::string_view(reinterpret_cast<const char*>(&header_), sizeof header_), invocation_.command().principal(),
          invocation_.command().credential(), body_, evidence_};
}

uint32_t HostCalls::get_input_size() const {
  return sizeof header_ + header_.principal_size + header_.credential_size + header_.body_size + evidence_.size();
}

void HostCalls::read_input(uint64_t address) {
  for (const std::string_view part : get_input_parts()) {
    write_guest_bytes(address, part);
    address += part.size();
  }
}

int32_t HostCalls::get_record(std::string_view key, uint64_t address, uint64_t capacity) {
  charge_fuel(interface_.get_fuel);
  const auto value = writes_.find_record(records_, key);
  if (!value) return -1;
  log_read_key(key);
  if (value->size() <= capacity) write_guest_bytes(address, *value);
  return static_cast<int32_t>(value->size());
}

int32_t HostCalls::seek_key(std::string_view key, uint64_t prefix_size, uint64_t address) {
  size_t tombstone_count = 0;
  const std::string_view prefix = key.substr(0, prefix_size);
  const auto found_key = writes_.seek_key([&](std::string_view bound) { return records_.seek_key(prefix, bound); },
                                          prefix, key, tombstone_count);
  if (found_key) log_read_key(*found_key);
  charge_fuel(interface_.seek_fuel * (1 + tombstone_count));
  if (!found_key) return -1;
  // A repair can store a longer key, which must not overrun the module's buffer.
  if (found_key->size() > abi::kMaxKeyBytes) throw HostTrap{FaultKind::kInvalidMap};
  write_guest_bytes(address, *found_key);
  return static_cast<int32_t>(found_key->size());
}

void HostCalls::write_record(std::string_view key, std::optional<std::string_view> value) {
  charge_fuel(interface_.write_fuel);
  if (key.empty() || key.starts_with(kHostRecordPrefix)) throw HostTrap{FaultKind::kInvalidHostCall};
  const size_t value_size = value ? value->size() : 0;
  if (key.size() > abi::kMaxKeyBytes || value_size > abi::kMaxValueBytes) throw HostTrap{FaultKind::kOutputLimit};
  const size_t entry_count = writes_.entries.size();
  const auto entry = writes_.emplace_entry(std::string(key));
  const bool is_new = writes_.entries.size() > entry_count;
  std::optional<std::string>& stored_value = entry->second.value;
  write_set_bytes_ += (is_new ? key.size() : 0) + value_size;
  write_set_bytes_ -= stored_value ? stored_value->size() : 0;
  if (write_set_bytes_ > abi::kMaxWriteSetBytes) throw HostTrap{FaultKind::kOutputLimit};
  stored_value = value;
}

void HostCalls::write_output(abi::Channel channel, std::string_view data) {
  std::string& output = outputs_[static_cast<size_t>(channel)];
  if (channel == abi::Channel::kErrorCommandIndex || channel == abi::Channel::kRecordKey) output.clear();
  const size_t max_bytes = channel == abi::Channel::kPreconditions ? abi::kMaxPreconditionBytes : abi::kMaxErrorBytes;
  if (channel != abi::Channel::kResponse) data = data.substr(0, max_bytes - output.size());
  if (output.size() + data.size() > abi::kMaxResponseBytes) throw HostTrap{FaultKind::kOutputLimit};
  output += data;
}

void HostCalls::add_fuel(uint64_t fuel) {
  if (std::exchange(has_added_fuel_, true)) return;
  fuel = std::min(fuel, max_fuel_ - fuel_limit_);
  const uint64_t admitted_limit = invocation_.command().fuel_limit();
  if (header_.operation == abi::Operation::kApply && admitted_limit != 0) {
    withheld_fuel_ = fuel - std::min(fuel, admitted_limit - std::min(admitted_limit, fuel_limit_));
    fuel -= withheld_fuel_;
  }
  fuel_limit_ += fuel;
  fuel_ += static_cast<int64_t>(fuel);
}

void HostCalls::log_read_key(std::string_view key) {
  if (read_keys_.size() > kMaxReproducerBytes) return;
  if (read_keys_.empty()) read_keys_.reserve(512);
  const auto size = static_cast<uint32_t>(key.size());
  read_keys_.append(reinterpret_cast<const char*>(&size), sizeof size).append(key);
}

// A lookup that found nothing also finds nothing in a subset, so the records that were found determine the execution.
pb::Reproducer HostCalls::make_reproducer() const {
  pb::Reproducer reproducer;
  *reproducer.mutable_invocation() = invocation_;
  reproducer.mutable_invocation()->mutable_command()->clear_body();
  if (read_keys_.size() > kMaxReproducerBytes) return reproducer;

  std::set<std::string_view> keys;
  for (std::string_view frames = read_keys_; !frames.empty();) keys.insert(**take_frame(frames));
  Writes records;
  size_t byte_count = 0;
  for (const std::string_view key : keys) {
    const auto value = records_.find_record(key);
    if (!value) continue;
    byte_count += key.size() + value->size();
    if (byte_count > kMaxReproducerBytes) return reproducer;
    pb::Write& record = *records.Add();
    record.set_key(std::string(key));
    record.set_value(std::string(*value));
  }
  *reproducer.mutable_records() = std::move(records);
  reproducer.set_has_records(true);
  return reproducer;
}

}  // namespace clustermap::sandbox
