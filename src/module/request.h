#pragma once

#include <optional>
#include <string_view>

#include "base/record_reader.h"
#include "base/result.h"
#include "module/abi.h"

namespace clustermap::module {

struct Request {
  abi::InputHeader header{};
  std::string_view principal;
  std::string_view credential;
  std::string_view body;
};

// The first four equal fb::Role, and each includes those before it. kController includes no other role.
enum class Role : uint8_t { kReader, kOrchestrator, kOperator, kAdmin, kController };

// Returns `forbidden` unless the principal is built in, or the map holds its token under the request's credential.
Result<Role> authenticate_request(const RecordReader& records, const Request& request);

void write_output(abi::Channel channel, std::string_view text);
// The host attributes a later error or trap to this command of a batch.
void set_batch_index(std::optional<size_t> index);

}  // namespace clustermap::module
