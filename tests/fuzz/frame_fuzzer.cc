// Input: a byte stream. Its frames must not depend on how the stream is split into reads.
#include <vector>

#include "fuzz/fuzz_support.h"
#include "module_support/command_generator.h"
#include "protocol/frame_decoder.h"

namespace clustermap::fuzz {
namespace {

constexpr size_t kMaxPayloadBytes = 1024;

// Returns each payload, and then the error code if there is one.
std::vector<std::string> decode_stream(std::string_view stream, size_t read_size) {
  std::vector<std::string> results;
  FrameDecoder decoder(kMaxPayloadBytes);
  for (size_t offset = 0; offset < stream.size(); offset += read_size) {
    std::string_view unread = stream.substr(offset, read_size);
    auto frame = decoder.take_frame(unread);
    for (; frame && *frame; frame = decoder.take_frame(unread)) {
      require_condition(results.emplace_back(**frame).size() <= kMaxPayloadBytes);
    }
    if (!frame) {
      results.emplace_back(get_name(frame.error().code));
      break;
    }
    require_condition(unread.empty());
  }
  return results;
}

}  // namespace

std::string generate_valid_input(uint32_t seed) {
  std::string stream;
  append_frame(stream, module_support::generate_command(seed));
  return stream;
}

void test_input(std::string_view input) {
  require_condition(decode_stream(input, input.size()) == decode_stream(input, 1 + input.size() % 13));
}

}  // namespace clustermap::fuzz
