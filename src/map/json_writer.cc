#include "map/json_writer.h"

#include <flatbuffers/util.h>

#include <algorithm>

#include "base/encoding.h"

namespace clustermap::map {
namespace {

// Returns 0 unless `text` starts with the valid UTF-8 of a printable character outside ASCII.
size_t get_multibyte_size(std::string_view text) {
  constexpr int kFirstPrintable = 0xa0;
  const std::string terminated(text.substr(0, 4));
  const char* end = terminated.c_str();
  if (static_cast<uint8_t>(text[0]) >= 0xf8 || flatbuffers::FromUTF8(&end) < kFirstPrintable) return 0;
  return end - terminated.c_str();
}

}  // namespace

JsonWriter& JsonWriter::write_key(std::string_view key) {
  write_value(key);
  text_ += ':';
  needs_comma_ = false;
  return *this;
}

void JsonWriter::write_value(std::string_view text) {
  const auto needs_escape = [](uint8_t byte) { return byte < ' ' || byte > '~' || byte == '"' || byte == '\\'; };
  begin_value();
  text_ += '"';
  while (true) {
    const size_t plain_size = std::ranges::find_if(text, needs_escape) - text.begin();
    text_ += text.substr(0, plain_size);
    if (plain_size == text.size()) break;
    if (const size_t size = get_multibyte_size(text.substr(plain_size)); size > 0) {
      text_ += text.substr(plain_size, size);
      text.remove_prefix(plain_size + size);
      continue;
    }
    text_.append("\\u00").append(encode_hex(text.substr(plain_size, 1)));
    text.remove_prefix(plain_size + 1);
  }
  text_ += '"';
}

void JsonWriter::write_decimal(uint64_t millionths) {
  constexpr uint64_t kScale = 1'000'000;
  write_value(millionths / kScale);
  if (millionths % kScale == 0) return;
  std::string fraction = std::to_string(kScale + millionths % kScale);
  fraction.front() = '.';
  text_.append(fraction, 0, fraction.find_last_not_of('0') + 1);
}

void JsonWriter::begin_container(char bracket) {
  begin_value();
  text_ += bracket;
  needs_comma_ = false;
}

void JsonWriter::end_container(char bracket) {
  text_ += bracket;
  needs_comma_ = true;
}

void JsonWriter::begin_value() {
  if (needs_comma_) text_ += ',';
  needs_comma_ = true;
}

void JsonWriter::write_literal(std::string_view literal) {
  begin_value();
  text_ += literal;
}

}  // namespace clustermap::map
