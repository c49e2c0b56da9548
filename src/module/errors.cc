#include "module/errors.h"

#include "module/map_limits.h"

namespace clustermap::module {

Error assemble_error(ErrorCode code, std::string_view field, std::initializer_list<std::string_view> message_parts) {
  return {.code = code, .message = map::join_parts(message_parts), .field = std::string(field)};
}

std::string_view truncate_input(std::string_view text) {
  if (text.size() <= map::kMaxNameBytes) return text;
  size_t size = map::kMaxNameBytes;
  while (size > 0 && (text[size] & 0xc0) == 0x80) --size;
  return text.substr(0, size);
}

}  // namespace clustermap::module
