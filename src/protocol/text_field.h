#pragma once

#include <google/protobuf/io/coded_stream.h>

#include <string>

namespace clustermap {

// Serializes a `string` field, for all generated messages. A parser rejects the whole message if such a field is not
// UTF-8, as a path or a peer's text need not be, so this writes '?' for each invalid byte. The size stays the same.
inline uint8_t* write_text_field(google::protobuf::io::EpsCopyOutputStream* stream, uint32_t field_number,
                                 const std::string& text, uint8_t* target) {
  if (google::protobuf::internal::IsStructurallyValidUTF8(text)) return stream->WriteString(field_number, text, target);
  std::string valid_text(text.size(), '\0');
  google::protobuf::internal::UTF8CoerceToStructurallyValid(text, valid_text.data(), '?');
  return stream->WriteString(field_number, valid_text, target);
}

}  // namespace clustermap
