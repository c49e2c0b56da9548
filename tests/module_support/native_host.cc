#include "module_support/native_host.h"

#include <map>
#include <set>
#include <stdexcept>

#include "protocol/epoch_codec.h"

namespace clustermap::module_support {
namespace {

struct HostState {
  std::string input;
  RecordSet records;
  std::set<std::string> written_keys;
  size_t written_bytes = 0;
  std::map<abi::Channel, std::string> outputs;
};

HostState host;

void check_limit(size_t size, size_t limit) {
  if (size > limit) throw std::length_error(std::to_string(size) + " exceeds the host limit " + std::to_string(limit));
}

void count_write(std::string_view key, size_t value_size) {
  check_limit(key.size(), abi::kMaxKeyBytes);
  check_limit(value_size, abi::kMaxValueBytes);
  check_limit(host.written_bytes += key.size() + value_size, abi::kMaxWriteSetBytes);
  host.written_keys.emplace(key);
}

std::string encode_input(abi::Operation operation, const pb::Invocation& invocation) {
  const pb::Command& command = invocation.command();
  const abi::InputHeader header{.command_index = invocation.command_index(),
                                .epoch = invocation.epoch(),
                                .timestamp_ms = invocation.timestamp_ms(),
                                .operation = operation,
                                .principal_size = static_cast<uint32_t>(command.principal().size()),
                                .credential_size = static_cast<uint32_t>(command.credential().size()),
                                .body_size = static_cast<uint32_t>(command.body().size())};
  return std::string(reinterpret_cast<const char*>(&header), sizeof(header)) + command.principal() +
         command.credential() + command.body() + command.evidence();
}

pb::CommandError read_error() {
  pb::CommandError error;
  error.set_code(host.outputs[abi::Channel::kErrorCode]);
  error.set_message(host.outputs[abi::Channel::kErrorMessage]);
  error.set_field(host.outputs[abi::Channel::kErrorField]);
  const std::string& command_index = host.outputs[abi::Channel::kErrorCommandIndex];
  if (!command_index.empty()) error.set_command_index(std::stoi(command_index));
  return error;
}

}  // namespace

pb::InvocationResult invoke_natively(RecordSet& records, abi::Operation operation, const pb::Invocation& invocation) {
  host = {.input = encode_input(operation, invocation), .records = records};
  pb::InvocationResult result;
  // The verdicts have the same numbers; kInvalidMap becomes FAULT.
  result.set_verdict(static_cast<pb::InvocationResult::Verdict>(module_invoke(host.input.size())));
  if (result.verdict() != pb::InvocationResult::OK) {
    *result.mutable_error() = read_error();
    return result;
  }
  result.set_response(host.outputs[abi::Channel::kResponse]);
  result.set_preconditions(host.outputs[abi::Channel::kPreconditions]);
  const bool keeps_writes = operation == abi::Operation::kApply || operation == abi::Operation::kMigrate;
  if (!keeps_writes && result.preconditions().empty()) return result;
  for (const std::string& key : host.written_keys) {
    const auto value = host.records.find_record(key);
    if (value != records.find_record(key)) add_write(*result.mutable_writes(), key, value);
  }
  if (keeps_writes) records = host.records;
  return result;
}

extern "C" {

void host_read_input(char* buffer) { host.input.copy(buffer, host.input.size()); }

int32_t host_get_record(const char* key, uint32_t key_size, char* value, uint32_t capacity) {
  const auto record = host.records.find_record({key, key_size});
  if (!record) return -1;
  if (record->size() <= capacity) record->copy(value, capacity);
  return static_cast<int32_t>(record->size());
}

int32_t host_seek_key(const char* key, uint32_t key_size, uint32_t prefix_size, char* found_key) {
  const auto next_key = host.records.seek_key({key, key_size});
  if (!next_key || !next_key->starts_with({key, prefix_size})) return -1;
  return static_cast<int32_t>(next_key->copy(found_key, abi::kMaxKeyBytes));
}

void host_put_record(const char* key, uint32_t key_size, const char* value, uint32_t value_size) {
  count_write({key, key_size}, value_size);
  host.records.put_record({key, key_size}, {value, value_size});
}

void host_delete_record(const char* key, uint32_t key_size) {
  count_write({key, key_size}, 0);
  host.records.delete_record({key, key_size});
}

void host_write_output(uint32_t channel, const char* data, uint32_t size) {
  const auto typed_channel = static_cast<abi::Channel>(channel);
  if (typed_channel == abi::Channel::kErrorCommandIndex || typed_channel == abi::Channel::kRecordKey)
    host.outputs[typed_channel].clear();
  const size_t max_bytes =
      typed_channel == abi::Channel::kPreconditions ? abi::kMaxPreconditionBytes : abi::kMaxErrorBytes;
  check_limit(host.outputs[typed_channel].append(data, size).size(),
              typed_channel == abi::Channel::kResponse ? abi::kMaxResponseBytes : max_bytes);
}

void host_enter_stage(uint32_t) {}
void host_add_fuel(uint64_t) {}
uint64_t host_get_used_fuel() { return 0; }
void host_declare_priority() {}
}

}  // namespace clustermap::module_support
