#include "module/request.h"

#include "map/record_codec.h"
#include "module/errors.h"
#include "module/map_limits.h"

namespace clustermap::module {

Result<Role> authenticate_request(const RecordReader& records, const Request& request) {
  if (request.principal == kControllerPrincipal) return Role::kController;
  if (request.principal == kLocalPrincipal) return Role::kAdmin;
  if (request.credential.size() == kTokenHashBytes) {
    const auto* token = map::find_decoded<fb::Token>(records, map::make_token_key(request.credential));
    if (token != nullptr && map::to_view(token->name()) == request.principal && token->role() <= fb::Role::MAX) {
      return static_cast<Role>(token->role());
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
