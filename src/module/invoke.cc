#include <cstring>
#include <memory>

#include "module/abi.h"
#include "module/errors.h"
#include "module/execution.h"
#include "module/migration.h"
#include "module/queries/routes.h"

namespace clustermap::module {
namespace {

Request decode_request(std::string_view input) {
  Request request;
  std::memcpy(&request.header, input.data(), sizeof(request.header));
  input.remove_prefix(sizeof(request.header));
  request.principal = input.substr(0, request.header.principal_size);
  request.credential = input.substr(request.header.principal_size, request.header.credential_size);
  input.remove_prefix(request.header.principal_size + request.header.credential_size);
  request.body = input.substr(0, request.header.body_size);
  request.evidence = input.substr(request.header.body_size);
  return request;
}

Status run_operation(const Request& request) {
  switch (request.header.operation) {
    case abi::Operation::kQuery:
      host_add_fuel(abi::kMaxFuel);
      return run_query(request);
    case abi::Operation::kCheckMap:
      host_add_fuel(abi::kMaxFuel);
      return run_check_step(request);
    case abi::Operation::kMigrate:
      host_add_fuel(abi::kMaxFuel);
      return run_migration_step(request);
    case abi::Operation::kPrepare:
      host_add_fuel(abi::kMaxCommandFuel);
      return run_preparation_step(request);
    case abi::Operation::kTrackChanges:
      host_add_fuel(abi::kMaxCommandFuel);
      return track_changes(request);
    default:
      return run_command(request);
  }
}

abi::Verdict get_verdict(abi::Operation operation, ErrorCode error_code) {
  if (error_code == kMalformedJson || error_code == kInvalidParameter) return abi::Verdict::kMalformed;
  if (error_code == kInvalidArgument) return abi::Verdict::kInvalid;
  if (error_code == kForbidden) return abi::Verdict::kForbidden;
  if (error_code == kInvalidMap) return abi::Verdict::kInvalidMap;
  if (error_code == kNotFound && operation == abi::Operation::kQuery) return abi::Verdict::kNotFound;
  return abi::Verdict::kConflict;
}

abi::Verdict handle_input(uint32_t input_size) {
  const auto input = std::make_unique_for_overwrite<char[]>(input_size);
  host_read_input(input.get());
  const Request request = decode_request({input.get(), input_size});
  const Status status = run_operation(request);
  if (status) return abi::Verdict::kOk;

  const Error& error = status.error();
  write_output(abi::Channel::kErrorCode, get_name(error.code));
  write_output(abi::Channel::kErrorMessage, error.message);
  write_output(abi::Channel::kErrorField, error.field);
  return get_verdict(request.header.operation, error.code);
}

}  // namespace
}  // namespace clustermap::module

uint32_t module_invoke(uint32_t input_size) {
  return static_cast<uint32_t>(clustermap::module::handle_input(input_size));
}
