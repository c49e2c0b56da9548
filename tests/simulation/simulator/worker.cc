#include "simulator/worker.h"

#include <xxhash.h>

#include "replica/outcome.h"

namespace clustermap::simulation {

Records copy_records(const RecordSet& record_set) {
  Records records;
  record_set.scan_records({}, {}, [&](std::string_view key, std::string_view value) {
    records.emplace(key, value);
    return true;
  });
  return records;
}

std::string compute_updated_value(std::string_view old_value, std::string_view request_id) {
  const uint64_t old_hash = XXH3_64bits(old_value.data(), old_value.size());
  return std::to_string(XXH3_64bits_withSeed(request_id.data(), request_id.size(), old_hash));
}

void Worker::refresh_records(CommandIndex command_index, const RecordSet& records) {
  installed_index_ = command_index;
  records_ = records;
}

void Worker::discard_speculative_writes() {
  requests_.clear();
  speculative_writes_.clear();
}

void Worker::load_records(const RecordSet& record_set) {
  discard_speculative_writes();
  records_ = record_set;
  is_corrupt_ = false;
}

std::string_view Worker::read_record(const std::string& key) const {
  std::string_view value = requests_.front().records.find_record(key).value_or("");
  for (const auto& [command_index, writes] : speculative_writes_) {
    for (const pb::Write& write : writes) {
      if (write.key() == key) value = write.value();
    }
  }
  return value;
}

std::optional<pb::InvocationResult> Worker::run_invocation() {
  const pb::Invocation& invocation = requests_.front().invocation;
  speculative_writes_.erase(speculative_writes_.begin(),
                            speculative_writes_.upper_bound(requests_.front().installed_index));
  const pb::Command& command = invocation.command();
  if (command.body() == kWorkerCrashCommand) return std::nullopt;
  pb::InvocationResult result;
  Writes& writes = *result.mutable_writes();
  if (command.kind() != pb::Command::MAP) {
    pb::WriteSet write_set;
    write_set.ParseFromString(command.body());
    writes = write_set.writes();
  } else if (command.fuel_limit() == kUnderestimatedFuelLimit) {
    result.set_verdict(pb::InvocationResult::FAULT);
    *result.mutable_error() = replica::make_error(ErrorCode::kFuelUnderestimated, "the command needs more fuel");
  } else if (command.body() == kTrapCommand) {
    result.set_verdict(pb::InvocationResult::FAULT);
    *result.mutable_error() = replica::make_fault("unreachable", "the command trapped", {});
  } else if (command.body() == kNondeterministicCommand || is_corrupt_) {
    add_write(writes, command.body(), std::to_string(member_id_));
  } else {
    add_write(writes, command.body(), compute_updated_value(read_record(command.body()), command.request_id()));
    if (command.body() == kUnstableCommand) {
      result.set_response(fmt::format("{}:{}", command.request_id(), scheduler_.draw_number(3)));
    }
  }
  speculative_writes_[invocation.command_index()] = writes;
  requests_.pop_front();
  return result;
}

}  // namespace clustermap::simulation
