#pragma once

#include <optional>
#include <string_view>

#include "base/record_reader.h"
#include "base/result.h"
#include "map/record_codec.h"
#include "module/abi.h"

namespace clustermap::module {

struct Request {
  abi::InputHeader header{};
  std::string_view principal;
  std::string_view credential;
  std::string_view body;
  std::string_view evidence;
};

// All but the last equal fb::Role. Each up to kAdmin includes those before it, and kAdmin all of fb::Role.
enum class Role : uint8_t { kReader, kOrchestrator, kOperator, kAdmin, kEnroller, kBackup, kController };

struct Caller {
  Role role;
  const fb::Token* token = nullptr;  // Null for a built-in principal.
};

// Returns `forbidden` unless the principal is built in, or the map holds its unexpired token under the request's
// credential.
Result<Caller> authenticate_request(const RecordReader& records, const Request& request);

void write_output(abi::Channel channel, std::string_view text);
// The host attributes a later error or trap to this command of a batch.
void set_batch_index(std::optional<size_t> index);

}  // namespace clustermap::module
