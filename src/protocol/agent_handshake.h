#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace clustermap {

inline constexpr uint32_t kAgentProtocolVersion = 1;
inline constexpr size_t kAgentChallengeBytes = 32;
inline constexpr size_t kMaxAttachmentRequestBytes = 4 << 10;
inline constexpr size_t kMaxUnansweredPastEpochs = 64;

// The bytes that the agent signs. `socket_id` identifies the socket file, so a process that listens on another one
// cannot forward the handshake.
inline std::string make_agent_greeting_message(std::string_view subscriber_challenge, std::string_view agent_challenge,
                                               std::string_view socket_id) {
  return std::string("clustermap agent greeting v1")
      .append(subscriber_challenge)
      .append(agent_challenge)
      .append(socket_id);
}

// The bytes that the subscriber signs.
inline std::string make_attachment_hello_message(std::string_view agent_challenge, std::string_view socket_id,
                                                 std::string_view encoded_hello) {
  return std::string("clustermap attachment v1")
      .append(agent_challenge)
      .append(socket_id)
      .append(1, '\n')
      .append(encoded_hello);
}

}  // namespace clustermap
