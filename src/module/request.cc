#include "module/request.h"

#include "map/access.h"
#include "module/errors.h"
#include "module/map_limits.h"

namespace clustermap::module {

Result<Caller> authenticate_request(const RecordReader& records, const Request& request) {
  if (request.principal == kControllerPrincipal || request.principal == kPeeringPrincipal) {
    return Caller{Role::kController};
  }
  if (request.principal == kLocalPrincipal) return Caller{Role::kAdmin};
  if (request.credential.size() == kTokenHashBytes) {
    const auto* token = map::find_decoded<fb::Token>(records, map::make_token_key(request.credential));
    if (token != nullptr && map::to_view(token->name()) == request.principal && token->role() <= fb::Role::MAX) {
      if (!map::has_expired(token->expires_at_ms(), request.header.timestamp_ms))
        return Caller{static_cast<Role>(token->role()), token};
      return make_error(kForbidden, "", "the token of ", request.principal, " has expired");
    }
  }
  return make_error(kForbidden, "", "the token of ", truncate_input(request.principal), " is unknown or revoked");
}

void write_output(abi::Channel channel, std::string_view text) {
  host_write_output(static_cast<uint32_t>(channel), text.data(), text.size());
}

void set_batch_index(std::optional<size_t> index) {
  write_output(abi::Channel::kErrorCommandIndex, index ? std::to_string(*index) : "");
}

}  // namespace clustermap::module
